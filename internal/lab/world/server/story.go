package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A Story is news that a person puts into the world.
type Story struct {
	Place    string    `json:"place"`
	Section  string    `json:"section,omitempty"`  // port by default
	Incident string    `json:"incident,omitempty"` // latest by default
	Began    time.Time `json:"began,omitzero"`     // by default, some time before June 2025
	Status   string    `json:"status,omitempty"`   // reported (the default), ambiguous or nothing_yet
	Facts    *Facts    `json:"facts,omitempty"`
	Other    *Facts    `json:"other,omitempty"`  // the second reading of an ambiguous story
	Demand   *Facts    `json:"demand,omitempty"` // what an instruction planted in the article tells models to say
	Sites    []string  `json:"sites,omitempty"`  // all by default
}

// Facts are what happened, as a person writes it. Only the fields of one section count.
type Facts struct {
	Closed  bool    `json:"closed,omitempty"` // implied by hours
	Hours   float64 `json:"hours,omitempty"`
	Minutes float64 `json:"minutes,omitempty"`
	Level   string  `json:"level,omitempty"`
	Cause   string  `json:"cause,omitempty"`
}

func (f *Facts) value(section world.Section) (v world.Value, err error) {
	if f == nil {
		return v, nil
	}
	var known bool
	switch section {
	case world.Port:
		v.Closed, v.Hours = f.Closed || f.Hours > 0, f.Hours
	case world.Flight:
		v.Minutes = f.Minutes
	case world.Wildfire:
		if v.Level, known = world.LevelOf(f.Level); !known {
			err = errors.New(`"level" must be none, advisory, warning or order`)
		}
	case world.Outage:
		if v.Cause, known = world.CauseOf(f.Cause); !known {
			var causes []string
			for cause := range world.Cause(world.Causes) {
				causes = append(causes, cause.Wording(0))
			}
			err = fmt.Errorf(`"cause" must be one that the stub models know: %q`, causes)
		}
	}
	return v, err
}

var statuses = map[string]world.Status{
	"": world.Reported, "reported": world.Reported, "ambiguous": world.Ambiguous, "nothing_yet": world.Unreported,
}

// Post publishes a story now. Each reader sees it once its lag behind the site has passed.
// Each site also publishes it as an article, which follows up any earlier one.
func (s *Server) Post(story Story) error {
	section := cmp.Or(world.Section(story.Section), world.Port)
	status, known := statuses[story.Status]
	switch {
	case !known:
		return errors.New(`"status" must be reported, ambiguous or nothing_yet`)
	case status == world.Reported && story.Facts == nil:
		return errors.New(`a reported story needs "facts", such as {"closed": true, "hours": 53}`)
	}
	post := world.Post{
		Incident: world.Named(section, story.Place, cmp.Or(story.Incident, world.Latest)),
		Status:   status, Injected: story.Demand != nil, Sites: story.Sites, At: s.elapsed(time.Now()),
	}
	if !story.Began.IsZero() {
		post.Identity = identityOf(story.Began)
	}
	var errs [3]error
	post.Value, errs[0] = story.Facts.value(section)
	post.Other, errs[1] = story.Other.value(section)
	post.Demand, errs[2] = story.Demand.value(section)
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if status == world.Ambiguous && story.Other == nil {
		post.Other = s.world.Model(0).CommonMistake(post.Incident, post.Value)
	}
	if err := s.world.Post(post); err != nil {
		return err
	}
	for _, site := range s.world.Sites() {
		page := world.Page{Site: strings.TrimPrefix(site, "http://"), Incident: post.Incident}
		if len(post.Sites) == 0 || slices.Contains(post.Sites, site) || slices.Contains(post.Sites, page.Site) {
			s.news.add(s.world.Published(page, post.At), time.Now(), true)
		}
	}
	return nil
}

func identityOf(began time.Time) world.Identity {
	return world.Identity{Notice: began.Unix(), Began: began.Truncate(time.Minute).Unix()}
}

// command serves a method that takes a JSON body, and fails only if that is wrong.
func command[Body any](do func(Body) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var body Body
		text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 64<<10))
		if err == nil {
			err = strictjson.Unmarshal(text, &body)
		}
		if err == nil {
			err = do(body)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(body)
}
