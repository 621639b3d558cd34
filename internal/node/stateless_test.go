package node_test

import (
	"os"
	"strings"
	"testing"
)

func TestALogThatNobodyCanReadIsNeitherRunNorRecovered(t *testing.T) {
	n := start(t)
	n.keepLittleLog()
	n.ask(1)
	all := n.Cluster.Nodes
	for v := range all {
		n.await("the log to be pruned", func() bool { return n.gauge(v, "log_base") > 1 })
	}
	for _, v := range all {
		v.Kill()
		n.must(os.Rename(v.Home.StoreDir(), v.Home.StoreDir()+"-away"))
	}
	n.startAll()
	asks := func(turns int) {
		n.await("it to ask around", func() bool { return n.said(1, "no snapshot yet") >= turns })
	}
	asks(1)
	stood := n.gauge(1, "log_height")
	asks(150)
	if now := n.gauge(1, "log_height"); now > stood+2 {
		t.Errorf("the log went from block %v to %v, while nobody could take an appeal", stood, now)
	}
	for _, v := range all {
		v.Kill()
	}
	if err := n.recover("--accept-loss"); err == nil || !strings.Contains(err.Error(), "has a sound store") {
		t.Fatalf("a recovery with no store gave %v", err)
	}
	n.must(os.RemoveAll(all[3].Home.StoreDir()))
	n.must(os.Rename(all[3].Home.StoreDir()+"-away", all[3].Home.StoreDir()))
	n.startAll()
	n.ask(1)
	n.agree(0, 1, 2, 3)
}
