package main

import (
	"cmp"
	"os"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/job"
)

func init() {
	cmd := &cobra.Command{
		Use:   "shell",
		Short: "Browse the newest snapshot in a shell",
		Long: `Start $SHELL inside a new view. Its pin has a name, in $FARSNAP_PIN, and
outlives the shell, so a job that is given that name runs on the very same tree.`,
		Example: "  farsnap shell --at /data",
		Args:    cobra.NoArgs,
	}
	at := cmd.Flags().String("at", "", "the `directory` at which the view shows (default: a temporary one)")
	request, prepare := viewFlags(cmd), jobFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var j *job.Job
		if *at == "" {
			if *at, err = os.MkdirTemp("", "farsnap-"); err != nil {
				return err
			}
			defer func() {
				if j == nil || !j.Outlived() {
					_ = os.Remove(*at)
				}
			}()
		}
		r := request(*at)
		if r.Shell = true; r.Pin == "" {
			r.Pin, r.FirstUseUnix = "shell-"+uuid.NewString()[24:], pb.JustNow
		}
		if j, err = prepare(r); err != nil {
			return err
		}
		cmd.PrintErrf("farsnap: snapshot %d is at %q, pinned as %q\n", j.Grant().View.Pin.Snapshot.GetNumber(), r.Path, r.Pin)
		if limit := time.Duration(j.Grant().IdleLimitMillis) * time.Millisecond; limit > 0 {
			cmd.PrintErrf("farsnap: the view ends if it goes unused for %v\n", limit)
		}
		return jobResult(j.Run([]string{cmp.Or(os.Getenv("SHELL"), "/bin/sh")}, string(r.Path)))
	}
	root.AddCommand(cmd)
}
