package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
)

const (
	usualSeats  = 20 // that a subject takes in a large network, appeals included
	robotsLimit = 2 * time.Second
)

// subjectsAt returns how many subjects a second the network can hear, if each needs one page from a site with this rate.
func (s *server) subjectsAt(rate float64) float64 {
	return rate * max(1, float64(s.backend.Epoch().Size())/usualSeats)
}

// capacity is what can be said of a template's sites, before any policy names them.
func (s *server) capacity() string {
	return fmt.Sprintf("by default a site can carry about %.3g subjects a second here; a Crawl-delay in its robots.txt can raise that to %.0f",
		s.subjectsAt(s.cfg.DefaultRate), s.subjectsAt(s.cfg.DefaultMaxRate))
}

// sites is only for applications, since it may fetch each host's robots.txt in the reader's name.
func (s *server) sites(ctx context.Context, in *contractInput) (*client.SiteList, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	sources, err := s.sourcesOf(ctx, in.ID)
	if err != nil {
		return nil, err
	}
	var hosts []*url.URL
	pages := map[string]int{}
	for _, source := range sources {
		address, err := url.Parse(source)
		if err != nil {
			continue // No validator would send it anything.
		}
		pages[address.Host]++
		if pages[address.Host] == 1 {
			hosts = append(hosts, address)
		}
	}

	ctx, cancel := context.WithTimeout(ctx, robotsLimit)
	defer cancel()
	list := &client.SiteList{Sites: make([]client.SiteRate, len(hosts))}
	var asking sync.WaitGroup
	for i, address := range hosts {
		asking.Go(func() {
			rate, setBy := s.cfg.SiteRate(ctx, who.app, address)
			list.Sites[i] = client.SiteRate{Host: address.Host, Rate: rate, SetBy: setBy, Subjects: s.subjectsAt(rate) / float64(pages[address.Host])}
		})
	}
	asking.Wait()
	return list, nil
}

func (s *server) sourcesOf(ctx context.Context, id string) ([]string, error) {
	var policy accounts.Contract
	var template *contract.Template
	ask := new(accounts.Ask)
	err := s.readContract(ctx, id, func(h *hall.Hall, c *accounts.Contract) {
		policy, template = *c, h.Books().Template(c.Template).Parsed()
		policy.History = slices.Clone(c.History)
		ask.Unix, ask.Version, ask.Edition, ask.Args = h.Books().Now.Unix, len(c.History), c.Newest(), []byte("{}")
		if c.Watch != nil {
			ask.Args = c.Watch.Args
		}
	})
	if err != nil {
		return nil, err
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	asCase, err := policy.Case(template, ask)
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "path.id", "its sites depend on args, so give it a watch with some: %v", err)
	}
	brief, err := asCase.Brief()
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "path.id", "its sources cannot be worked out: %v", err)
	}
	return brief.Sources, nil
}
