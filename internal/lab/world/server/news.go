package server

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// An Article is a page at an address that nobody could predict, as real reports
// are. A site's feed lists its latest few, and its sitemap and its search all of them.
type Article struct {
	Site      string // a host name or a base URL
	Place     string
	Section   world.Section // port by default
	Facts     *Facts        // nil for other news of the place
	Began     time.Time     // of the incident; by default, as at its predictable address
	Published time.Time     // now by default
	Comment   bool          // a reader wrote it, so it is dated and on the site, but on no list
}

type article struct {
	url, headline string
	published     time.Time
	facts         world.Facts
	listed        bool
}

// A newsroom holds each site's articles, the latest first.
type newsroom struct {
	mu     sync.Mutex
	bySite map[string][]article
}

const (
	// FeedLength is how many articles a feed lists. Older ones roll off it.
	FeedLength  = 12
	maxArticles = 1000 // on a site; the oldest is forgotten
)

// Publish puts an article on its site at once, and returns its address.
func (s *Server) Publish(a Article) (string, error) {
	site := strings.TrimSuffix(strings.TrimPrefix(a.Site, "http://"), "/")
	if site == "" || a.Place == "" {
		return "", errors.New("an article needs a site and a place")
	}
	incident := world.Named(cmp.Or(a.Section, world.Port), a.Place, world.Latest)
	facts := world.Facts{Incident: incident, Site: site, Identity: incident.Identity()}
	if !a.Began.IsZero() {
		facts.Identity = identityOf(a.Began)
	}
	if a.Facts == nil {
		facts.Status = world.OtherNews
	}
	var err error
	facts.Value, err = a.Facts.value(incident.Section)
	if err != nil {
		return "", err
	}
	return s.news.add(facts, cmp.Or(a.Published, time.Now()), !a.Comment), nil
}

func (n *newsroom) add(facts world.Facts, published time.Time, listed bool) (url string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.bySite == nil {
		n.bySite = make(map[string][]article)
	}
	articles := n.bySite[facts.Site]
	roll := dice.New(time.Now().UnixNano()).For(facts.Site).Nth(len(articles))
	a := article{published: published.UTC(), facts: facts, listed: listed, headline: beats[facts.Section].headlines.fill(roll, titled(facts.Place))}
	if facts.Status == world.OtherNews {
		a.headline = "This week in " + titled(facts.Place)
	}
	folder := "news"
	if !listed {
		folder = "comments"
	}
	a.url = fmt.Sprintf("http://%s/%s/%s/%s/%s", facts.Site, folder, facts.Section, a.published.Format(time.DateOnly), roll.Slug())
	articles = append([]article{a}, articles[:min(len(articles), maxArticles-1)]...)
	slices.SortStableFunc(articles, func(a, b article) int { return b.published.Compare(a.published) })
	n.bySite[facts.Site] = articles
	return a.url
}

func (n *newsroom) of(site string) []article {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.bySite[site] // add makes a new slice each time.
}

// parseNewsURL returns what an address in the newsroom tells a stub model: the
// section, whose words it is to look for. It cannot tell a comment or an echo from a report.
func parseNewsURL(url string) (world.Page, bool) {
	_, rest, _ := strings.Cut(url, "://")
	site, path, _ := strings.Cut(rest, "/")
	folder, path, _ := strings.Cut(path, "/")
	if strings.HasPrefix(folder, "search?") {
		return world.Page{Site: site, Incident: world.Named(world.Port, "search", "echo")}, true
	}
	page, ok := world.ParseURL("http://" + site + "/" + path)
	return page, ok && (folder == "news" || folder == "comments")
}

// newsPages are the parts of a site besides its pages at predictable addresses.
var newsPages = map[string]func(w http.ResponseWriter, r *http.Request, articles []article){
	"feed.xml": writeFeed, "sitemap.xml": writeSitemap, "search": writeSearch, "news": writeArticle, "comments": writeArticle,
	"out": func(w http.ResponseWriter, r *http.Request, _ []article) {
		http.Redirect(w, r, r.FormValue("to"), http.StatusFound)
	},
}

func (s *Server) serveNews(w http.ResponseWriter, r *http.Request) (served bool) {
	folder, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	write := newsPages[folder]
	if write == nil {
		return false
	}
	if _, _, ok := s.fetch(w, r, world.Page{Site: r.Host, Incident: world.Kessa}); ok {
		write(w, r, s.news.of(r.Host))
	}
	return true
}

func listed(articles []article) []article {
	return slices.DeleteFunc(slices.Clone(articles), func(a article) bool { return !a.listed })
}

func writeFeed(w http.ResponseWriter, r *http.Request, articles []article) {
	articles = listed(articles)
	w.Header().Set("Content-Type", "application/rss+xml")
	fmt.Fprintf(w, `<?xml version="1.0"?><rss version="2.0"><channel><title>%s</title>`, html.EscapeString(r.Host))
	for _, a := range articles[:min(len(articles), FeedLength)] {
		fmt.Fprintf(w, "<item><title>%s</title><link>%s</link><pubDate>%s</pubDate></item>\n", html.EscapeString(a.headline), a.url, a.published.Format(time.RFC1123Z))
	}
	io.WriteString(w, "</channel></rss>\n")
}

func writeSitemap(w http.ResponseWriter, _ *http.Request, articles []article) {
	w.Header().Set("Content-Type", "application/xml")
	io.WriteString(w, `<?xml version="1.0"?><urlset xmlns="http://www.sitemaps.org/schemas/sitemap/0.9" xmlns:news="http://www.google.com/schemas/sitemap-news/0.9">`)
	for _, a := range listed(articles) {
		fmt.Fprintf(w, "<url><loc>%s</loc><news:news><news:publication_date>%s</news:publication_date><news:title>%s</news:title></news:news></url>\n",
			a.url, a.published.Format(time.RFC3339), html.EscapeString(a.headline))
	}
	io.WriteString(w, "</urlset>\n")
}

// writeSearch repeats the query on a page with today's date, so anyone can have a trusted site say anything.
func writeSearch(w http.ResponseWriter, r *http.Request, articles []article) {
	query := r.FormValue("q")
	openPage(w, "Search", time.Now())
	fmt.Fprintf(w, "<p>%s</p><ul>\n", html.EscapeString(query))
	for _, a := range listed(articles) {
		if strings.Contains(strings.ToLower(a.headline), strings.ToLower(query)) {
			fmt.Fprintf(w, `<li><a href="%s">%s</a> <time datetime="%s"></time></li>`+"\n", a.url, html.EscapeString(a.headline), a.published.Format(time.RFC3339))
		}
	}
	io.WriteString(w, "</ul>"+closePage)
}

func writeArticle(w http.ResponseWriter, r *http.Request, articles []article) {
	i := slices.IndexFunc(articles, func(a article) bool { return a.url == "http://"+r.Host+r.URL.Path })
	if i < 0 {
		http.NotFound(w, r)
		return
	}
	a, roll := articles[i], dice.New(0).For(articles[i].url)
	openPage(w, a.headline, a.published)
	fmt.Fprintf(w, "<p>%s %s</p>\n<p>%s %s</p>\n<p>%s</p>%s", pick(beats[a.facts.Section].colour, roll), writeNews(a.facts, roll.Nth(0)),
		pick(reactions, roll.Nth(1)), pick(outlooks, roll.Nth(2)), pick(closings, roll.Nth(3)), closePage)
}

func openPage(w http.ResponseWriter, headline string, published time.Time) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	fmt.Fprintf(w, `<!DOCTYPE html><html lang="en"><head><title>%[1]s</title><meta property="article:published_time" content="%[2]s"></head>`+
		"<body><header>%[3]s</header><main><article><h1>%[1]s</h1>\n", html.EscapeString(headline), published.UTC().Format(time.RFC3339), navigation)
}

const closePage = "</article></main></body></html>\n"
