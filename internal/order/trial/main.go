// Command trial runs one validator's log alone, under the peak's load of entries,
// so that settings can be compared in seconds. Start one for each validator.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallyhall/tallyhall/internal/order"
)

func main() {
	hostList := flag.String("hosts", "127.0.0.1", "validator i runs on host i mod their number")
	size, self := flag.Int("validators", 400, ""), flag.Int("self", 0, "")
	port, dir := flag.Int("port", 9000, ""), flag.String("dir", "", "")
	start, length := flag.Int64("start", 0, "when the measurement begins, in Unix seconds"), flag.Duration("for", 8*time.Second, "")
	flag.Parse()

	hosts := strings.Split(*hostList, ",")
	cfg := order.Config{Dir: *dir, Network: "trial", Genesis: time.Unix(1e9, 0), Self: *self}
	for i := range *size {
		seed := sha256.Sum256(fmt.Append(nil, i))
		key := ed25519.NewKeyFromSeed(seed[:])
		cfg.Members = append(cfg.Members, order.Member{Key: key.Public().(ed25519.PublicKey), Addr: fmt.Sprint(hosts[i%len(hosts)], ":", *port+i)})
		if i == *self {
			cfg.Key, cfg.Listen = key, fmt.Sprint("0.0.0.0:", *port+i)
		}
	}
	if err := order.Found(*dir); err != nil {
		log.Fatal(err)
	}
	node, err := order.Open(cfg)
	if err != nil {
		log.Fatal(err)
	}
	begin := time.Unix(*start, 0)
	time.Sleep(time.Until(begin) - 2*time.Second)
	go func() {
		const every = time.Second * 2 / 7
		time.Sleep(every * time.Duration(*self) / time.Duration(*size))
		for range time.Tick(every) {
			entry := make([]byte, 1650) // 400 validators make 2.3 MB a second
			rand.Read(entry)
			binary.BigEndian.PutUint64(entry, uint64(time.Now().UnixNano()))
			_ = node.Append(entry)
		}
	}()
	time.Sleep(time.Until(begin))
	ctx, cancel := context.WithTimeout(context.Background(), *length)
	defer cancel()
	first, cpu := node.Head(), cpuTime()
	waits := []time.Duration{0}
	for height := first + 1; ctx.Err() == nil; height++ {
		block, _ := node.Block(ctx, height)
		for _, entry := range block.Entries {
			waits = append(waits, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(entry)))))
		}
	}
	slices.Sort(waits)
	fmt.Printf("from=%d ms/block=%d p50=%d p99=%d cores=%.2f\n", first, length.Milliseconds()/max(1, int64(node.Head()-first)),
		waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds(), float64(cpuTime()-cpu)/float64(*length))
	os.Exit(0)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
