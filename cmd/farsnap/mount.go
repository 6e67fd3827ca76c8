package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

func init() {
	cmd := &cobra.Command{
		Use:     "mount PATH",
		Short:   "Show a snapshot at a directory of yours, until it is unmounted",
		Example: "  farsnap mount ~/ashford --pin job-42 --look-ahead",
		Args:    cobra.ExactArgs(1),
	}
	request, freshen, report := viewFlags(cmd), freshFlag(cmd), reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		r := request(args[0])
		if err := freshen(cfg, r); err != nil {
			return err
		}
		done := sayIfWaiting(cmd)
		pin, err := agent.Mount(cmd.Context(), cfg, r)
		done()
		if err != nil {
			return err
		}
		return report(agent.ReportPin(pin), func(w io.Writer) {
			fmt.Fprintf(w, "snapshot %d is at %q\n", pin.Snapshot.GetNumber(), args[0])
		})
	}
	root.AddCommand(cmd)
}

// viewFlags gives cmd the flags that choose a view, and returns what turns them
// into a request for one at a path.
func viewFlags(cmd *cobra.Command) func(path string) *pb.ViewRequest {
	flags := cmd.Flags()
	pin := flags.String("pin", "", "join your pin of this `name`, or make it, so that all workers of a job see one tree; @USER/NAME joins a shared one")
	subtrees := flags.StringArray("subtree", nil, "show only this `directory` of the tree; if given several times, each keeps its path")
	lookAhead := flags.Bool("look-ahead", false, "fetch files near those that the job opens, before it asks")
	var readTimeout config.Duration
	flags.Var(&readTimeout, "read-timeout", "fail a read after waiting this long, and leave failed reads to the program; 0s waits for ever")
	maxAge := maxAgeFlag(cmd)
	return func(path string) *pb.ViewRequest {
		return &pb.ViewRequest{
			Pin: *pin, Subtree: []byte(tree.JoinSubtrees(*subtrees...)), LookAhead: *lookAhead, ReadTimeoutNanos: int64(readTimeout), Path: []byte(path),
			MaxAgeNanos: int64(*maxAge),
		}
	}
}

func maxAgeFlag(cmd *cobra.Command) *config.Duration {
	var maxAge config.Duration
	cmd.Flags().Var(&maxAge, "max-age", "refuse a snapshot that was taken longer ago than this")
	return &maxAge
}

// sayIfWaiting gives each cause of a long silence, and again whenever that has grown four times as long, until done is called.
func sayIfWaiting(cmd *cobra.Command) (done func()) { return sayIfJobWaits(cmd, loadConfig, nil) }

// sayIfJobWaits also knows which agent is asked, and the directory that keeps a job's writes, if it has one.
func sayIfJobWaits(cmd *cobra.Command, loadConfig func() (*config.Config, error), keep []byte) (done func()) {
	ctx, done := context.WithCancel(cmd.Context())
	go func() {
		for began, said := time.Now(), map[string]time.Duration{}; monitor.Sleep(ctx, 5*time.Second); {
			whom, why := "the destination", "`farsnap status` may say why"
			if cfg, err := loadConfig(); err == nil && cfg.Agent != nil {
				if agent.Restarting(cfg) { // The command soon goes on, or fails and says so.
					continue
				}
				if len(keep) > 0 && agent.IsCopyingIn(ctx, cfg, keep) {
					whom, why = whyKeptWaits(keep)
				} else {
					why = agent.WhyWaiting(ctx, cfg)
				}
			}
			if waited := time.Since(began).Round(5 * time.Second); ctx.Err() == nil && waited >= 4*said[why] {
				said[why] = waited
				cmd.PrintErrf("farsnap: still waiting for %s: %s (%v so far)\n", whom, why, waited)
			}
		}
	}()
	return done
}
