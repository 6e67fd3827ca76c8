package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"farsnap/internal/lab/wan"
	"farsnap/internal/rpc/wire"
)

// LinkAction is something to ask of the link's process.
type LinkAction string

// The actions. Each returns the link's state after it.
const (
	LinkCut   LinkAction = "cut"
	LinkHeal  LinkAction = "heal"
	LinkStats LinkAction = "stats"
)

// ServeLink is the link's process. It runs until ctx ends.
func (c *Cluster) ServeLink(ctx context.Context) error {
	l, err := wan.Listen(c.address(linkPort), c.address(sourcePort), wan.Options{RTT: time.Duration(c.Options.RTT), Rate: int64(c.Options.Rate)})
	if err != nil {
		return err
	}
	defer l.Close()
	for i := range c.Options.Readers {
		if _, err := l.Route(c.readerAddresses(i)); err != nil {
			return err
		}
	}
	listener, err := wire.Listen("the link's control port", c.address(linkControlPort))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	for action, do := range map[LinkAction]func(){LinkCut: l.Cut, LinkHeal: l.Heal, LinkStats: func() {}} {
		mux.HandleFunc("POST /"+string(action), func(w http.ResponseWriter, _ *http.Request) {
			do()
			_ = json.NewEncoder(w).Encode(l.Stats()) // A caller that has gone needs no answer.
		})
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Link acts on the emulated link.
func (c *Cluster) Link(ctx context.Context, action LinkAction) (stats wan.Stats, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address(linkControlPort)+"/"+string(action), nil)
	if err != nil {
		return stats, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return stats, fmt.Errorf("the lab's link isn't running (%w); start it with `farsnap lab start DIR all`", err)
	}
	defer response.Body.Close()
	return stats, json.NewDecoder(response.Body).Decode(&stats)
}
