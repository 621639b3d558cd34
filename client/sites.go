package client

import "context"

// A SiteRate says how much one host of a policy's sources can carry, if every validator has this node's settings.
type SiteRate struct {
	Host     string  `json:"host"`
	Rate     float64 `json:"rate" doc:"Requests a second that one validator may send it."`
	SetBy    string  `json:"set_by" enum:"operator,robots.txt,unknown" doc:"unknown: its robots.txt could not be read just now, so this is the operator's usual rate."`
	Subjects float64 `json:"subjects_per_second" doc:"About how many subjects like this one the network can hear on it, for all applications together."`
}

// A SiteList has a policy's hosts, in the order of its sources.
type SiteList struct {
	Sites []SiteRate `json:"sites" nullable:"false"`
}

// Sites returns what the sites of a policy can carry, as one node reports it. They are those of its watch, or else of its default args.
func (c *Client) Sites(ctx context.Context, contract string) ([]SiteRate, error) {
	list, err := get[SiteList]("sites", contractPath(contract)+"/sites").anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return list.Sites, nil
}
