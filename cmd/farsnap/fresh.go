package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/fresh"
)

// freshFlag gives cmd --fresh, and returns what does its waiting for a request.
func freshFlag(cmd *cobra.Command) func(*config.Config, *pb.ViewRequest) error {
	var limit time.Duration
	cmd.Flags().Func("fresh", "wait for a snapshot that is taken from now on, and fail after this `time`", func(text string) (err error) {
		limit, err = fresh.ParseLimit(text)
		return err
	})
	cmd.Flag("fresh").NoOptDefVal = config.Duration(fresh.DefaultLimit).String()
	return func(cfg *config.Config, r *pb.ViewRequest) error {
		if limit == 0 {
			return nil
		}
		if cfg.Agent != nil {
			agent.AwaitRestart(cmd.Context(), cfg)
		}
		conn, err := agent.Destination(cfg)
		if err != nil {
			return err
		}
		defer conn.Close()
		r.Fresh, err = fresh.Await(cmd.Context(), conn, fresh.Request{Pin: r.Pin, UID: uint32(os.Getuid()), Limit: limit, Say: fresh.Printer(cmd.ErrOrStderr())})
		return err
	}
}
