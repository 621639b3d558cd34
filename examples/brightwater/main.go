// Brightwater is an insurer's back office, as small as it can be while still
// safe to kill at any moment. README.md shows how to run it.
//
//	brightwater import policies.csv   create the policies
//	brightwater follow                book each outcome once, those of the network's own claims too
//	brightwater claim claims.csv      file claims by hand, for policies that are not watched
//	brightwater pay                   follow, but only until no claim filed by hand is open
//	brightwater report                print the payouts
//	brightwater rewind                after a recovery of the network, have the next run read every result again
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"

	"github.com/tallyhall/tallyhall/client"
)

var errUsage = errors.New("usage: brightwater [-network FILE] [-books FILE] import CSV | follow | claim CSV | pay | report | rewind")

func main() {
	networkFile := flag.String("network", ".tallyhall/dev.json", "the network and the application, in the form of dev.json")
	booksFile := flag.String("books", "brightwater.db", "where claims and payouts are kept")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	err := run(ctx, *networkFile, *booksFile, flag.Arg(0), flag.Arg(1))
	stopped := flag.Arg(0) == "follow" && ctx.Err() != nil // It has no other end. Any other command has left work undone.
	if err != nil && !stopped {
		fmt.Fprintln(os.Stderr, "brightwater:", err)
		os.Exit(1)
	}
}

// An office is one run's hold on the network and on the books.
type office struct {
	app     string
	network *client.Client
	books   *books
}

func run(ctx context.Context, networkFile, booksFile, command, file string) (err error) {
	var o office
	if o.books, err = openBooks(booksFile); err != nil {
		return err
	}
	defer o.books.Close()
	switch command {
	case "report":
		return o.books.report(os.Stdout)
	case "rewind":
		return o.books.rewind()
	}
	if err := o.connect(networkFile); err != nil {
		return err
	}
	switch {
	case command == "import" && file != "":
		return o.importPolicies(ctx, file)
	case command == "claim" && file != "":
		return o.fileClaims(ctx, file)
	case command == "pay" || command == "follow":
		return o.pay(ctx, command == "follow")
	}
	return errUsage
}

// connect signs with $BRIGHTWATER_KEY if that is set, and otherwise uses the token.
func (o *office) connect(file string) error {
	var info struct {
		App, Token, Network string
		PublicKey           string `json:"public_key"`
		Nodes               []struct{ URL string }
	}
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &info)
	}
	if err != nil {
		return fmt.Errorf("read the network (is `tallyhall dev` running?): %w", err)
	}
	if info.PublicKey == "" {
		return fmt.Errorf("%s has no public_key, and nothing is paid without a proof", file)
	}
	config := client.Config{App: info.App, Token: info.Token, Network: info.Network, PublicKey: info.PublicKey}
	for _, node := range info.Nodes {
		config.Nodes = append(config.Nodes, node.URL)
	}
	if key := os.Getenv("BRIGHTWATER_KEY"); key != "" {
		seed, err := hex.DecodeString(key)
		if err != nil || len(seed) != ed25519.SeedSize {
			return errors.New("$BRIGHTWATER_KEY is not a key; `tallyhall app keygen` makes one")
		}
		config.Key = ed25519.NewKeyFromSeed(seed)
	}
	o.app = info.App
	o.network, err = client.New(config)
	return err
}
