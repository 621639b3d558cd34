package accounts

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Template is one published version of a template. Its name, which is a
// [contract.Template.Ref], stands for its source for good. It never changes.
type Template struct {
	Name, Owner string
	Source      []byte

	digest   record.Digest
	parsed   *contract.Template
	outdated *contract.Error
}

func newTemplate(owner string, source []byte, parsed *contract.Template) *Template {
	return &Template{Name: parsed.Ref(), Owner: owner, Source: source, digest: record.TemplateDigest(source), parsed: parsed, outdated: parsed.Outdated()}
}

// Parsed returns the template, ready to run.
func (t *Template) Parsed() *contract.Template { return t.parsed }

func (t *Template) binding() record.Binding { return record.Binding{Template: t.Name, Terms: t.digest} }

// templateBytes is the least that a template is charged. It is more than most hold,
// which also bounds the time that a starting node takes to parse them all again.
func templateBytes(source []byte) int { return 1<<20 + 256*len(source) }

type templates struct {
	all      []*Template // in order of publication; only ever appended to
	byName   map[string]*Template
	byDigest map[record.Digest]*Template
}

func (ts *templates) add(t *Template) {
	if ts.byName == nil {
		ts.byName, ts.byDigest = map[string]*Template{}, map[record.Digest]*Template{}
	}
	ts.all = append(ts.all, t)
	ts.byName[t.Name], ts.byDigest[t.digest] = t, t
}

// Published returns the template that someone has named, or nil.
func (b *Books) Published(name string) *Template {
	return b.templates.byName[contract.CanonicalRef(name)]
}

// Template returns the template that a contract names.
func (b *Books) Template(name string) *Template {
	if record.IsOneOff(name) {
		t, _ := b.formTemplate(name) // It was parsed when its question was taken.
		return t
	}
	return b.Published(name)
}

// Templates returns every template, in order of publication.
func (b *Books) Templates() []*Template { return slices.Clone(b.templates.all) }

// Versions returns the templates of one name, oldest first. All have one owner.
func (b *Books) Versions(name string) []*Template { return versionsOf(name, b.templates.all) }

func versionsOf(name string, published []*Template) (versions []*Template) {
	for _, t := range published {
		if t.parsed.Name == name {
			versions = append(versions, t)
		}
	}
	slices.SortFunc(versions, func(a, b *Template) int { return cmp.Compare(a.parsed.Version, b.parsed.Version) })
	return versions
}

func (b *Books) considerPublish(v *requestState) (Action, *Refusal) {
	if earlier := b.templates.byDigest[record.TemplateDigest(v.Body)]; earlier != nil {
		if earlier.Owner != v.App {
			return Refuse(Conflict, "name", "%s published this as %q; make contracts from it, or publish it under a new name", earlier.Owner, earlier.Name)
		}
		v.bound = earlier.binding()
		return nil, nil
	}
	if refusal := b.mayBuild(v.account); refusal != nil {
		return nil, refusal
	}
	if v.account.Kept+templateBytes(v.Body) > maxKept {
		return nil, hoarding
	}
	v.work += contract.ParseWork(v.Body)
	published := b.templates.all
	return v.costly(func() (Action, *Refusal) {
		parsed, err := b.host.Parse(v.Body)
		if err != nil {
			return Refuse(Invalid, "source", "%v", err)
		}
		if bad := parsed.Outdated(); bad != nil {
			return Refuse(Invalid, "source", "%v", bad)
		}
		t, unpayable := newTemplate(v.App, slices.Clone(v.Body), parsed), parsed.CheckPayable()
		switch versions := versionsOf(parsed.Name, published); {
		case unpayable != nil && !slices.ContainsFunc(versions, func(earlier *Template) bool { return parsed.MayFollow(earlier.parsed) }):
			return Refuse(Invalid, "source", "%v", unpayable)
		case len(versions) > 0 && versions[0].Owner != v.App:
			return Refuse(Conflict, "name", "%q belongs to %s; publish this template under a new name", parsed.Name, versions[0].Owner)
		case slices.ContainsFunc(versions, func(other *Template) bool { return other.Name == t.Name }):
			return Refuse(Conflict, "version", "%s is published, and never changes; give this one version: %d", t.Name, versions[len(versions)-1].parsed.Version+1)
		}
		v.bound = t.binding()
		return func() { b.publish(t) }, nil
	})
}

func (b *Books) publish(t *Template) {
	b.Accounts[t.Owner].Kept += max(templateBytes(t.Source), len(t.Source)+t.parsed.Size())
	b.templates.add(t)
}

// considerRetire stops policies being made from a template, or moved to it. It is for good, so a repeat can do no harm.
func (b *Books) considerRetire(v *requestState) (Action, *Refusal) {
	t := b.Published(v.Subject)
	switch {
	case t == nil:
		return Refuse(NotFound, "template", "none is named %q", v.Subject)
	case t.Owner != v.App:
		return Refuse(Forbidden, "application", "only %s, which published the template, may retire it", t.Owner)
	case b.Retired[t.Name]:
		return nil, nil
	}
	if refusal := b.mayBuild(v.account); refusal != nil {
		return nil, refusal
	}
	return func() {
		if b.Retired == nil {
			b.Retired = map[string]bool{}
		}
		b.Retired[t.Name] = true
	}, nil
}

// mayAdopt refuses to give a template to a policy that does not have it, if it is retired or outdated.
func (b *Books) mayAdopt(t *Template) *Refusal {
	switch {
	case b.Retired[t.Name]:
		return refusal(Forbidden, "template", "%s has been retired; name another of its versions, as %s@VERSION", t.Name, t.parsed.Name)
	case t.outdated != nil:
		return refusal(Forbidden, "template", "the rules no longer take %s, so publish a new version: %v", t.Name, t.outdated)
	}
	return nil
}
