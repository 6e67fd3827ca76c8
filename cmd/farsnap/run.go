package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/job"
)

func init() {
	cmd := &cobra.Command{
		Use:   "run --at PATH [flags] -- COMMAND...",
		Short: "Run a command with a snapshot at a path that only it sees",
		Long: `Run a command with a snapshot at a path, in a mount namespace of its own. The
exit status is the command's. The view ends when run does, and so does a pin
without a name. $FARSNAP_SNAPSHOT tells the command which snapshot it has.`,
		Example: "  farsnap run --at /data --pin job-42 --look-ahead -- python /data/train.py",
		Args:    cobra.MinimumNArgs(1),
	}
	at := cmd.Flags().String("at", "", "the `directory` at which the view shows")
	_ = cmd.MarkFlagRequired("at")
	cmd.Flags().SetInterspersed(false)
	request, prepare := viewFlags(cmd), jobFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		j, err := prepare(request(*at))
		if err != nil {
			return err
		}
		return jobResult(j.Run(args, ""))
	}
	root.AddCommand(cmd)
}

// jobFlags gives cmd the flags of `run` and `shell` that `mount` lacks, and returns what gets a job its view.
func jobFlags(cmd *cobra.Command) func(*pb.ViewRequest) (*job.Job, error) {
	writable, freshen := writableFlags(cmd), freshFlag(cmd)
	results := cmd.Flags().StringArray("results", nil,
		"show a directory of the site's shared file system in the view, as `PATH=DIR`; without =DIR, yours in the site's default place (may be repeated)")
	also := cmd.Flags().StringArray("also", nil, "also show another deployment's tree, as `PATH=CONFIG`, where CONFIG is that one's for this worker (may be repeated)")
	recordPath := cmd.Flags().String("record", "", "at the end, list the files that were read in this `file`, for warm --from")
	return func(request *pb.ViewRequest) (*job.Job, error) {
		if err := writable(request); err != nil {
			return nil, err
		}
		cfg, err := loadConfig()
		if err != nil {
			return nil, err
		}
		others, err := otherTrees(*also, request)
		if err != nil {
			return nil, err
		}
		var record *os.File
		if request.Record = cmd.Flags().Changed("record"); request.Record {
			if record, err = job.OpenRecord(*recordPath); err != nil {
				return nil, err
			}
		}
		trees := append([]job.Tree{{Config: cfg, Request: request, Flag: "--at"}}, others...)
		for i, t := range trees {
			trees[i].Freshen = func() error { return freshen(t.Config, t.Request) }
			trees[i].SayIfWaiting = func() func() {
				return sayIfJobWaits(cmd, func() (*config.Config, error) { return t.Config, nil }, t.Request.Writable.GetKeep())
			}
		}
		j, err := job.Prepare(cmd.Context(), trees, *results)
		if err == nil {
			j.Record = record
		}
		return j, err
	}
}

// otherTrees asks for the whole of each tree that --also names, with the first one's pin name and options for reading.
func otherTrees(also []string, first *pb.ViewRequest) (trees []job.Tree, _ error) {
	for _, text := range also {
		at, path, _ := strings.Cut(text, "=")
		if at == "" || path == "" {
			return nil, usageError{fmt.Errorf("--also takes PATH=CONFIG, such as /home=/etc/farsnap/home/farsnap.toml, and got %.300q", text)}
		}
		cfg, err := config.Load(path)
		if err != nil {
			return nil, fmt.Errorf("--also: %w", err)
		}
		trees = append(trees, job.Tree{Config: cfg, Flag: "--also", Request: &pb.ViewRequest{
			Path: []byte(at), Pin: first.Pin, FirstUseUnix: first.FirstUseUnix, Shell: first.Shell,
			LookAhead: first.LookAhead, ReadTimeoutNanos: first.ReadTimeoutNanos, MaxAgeNanos: first.MaxAgeNanos,
		}})
	}
	return trees, nil
}

// jobEnd ends the program as its command ended.
type jobEnd struct{ status job.Status }

func (e jobEnd) Error() string { return exitCode(e.status.Code).Error() }

func jobResult(status job.Status, err error) error {
	return cmp.Or[error](err, jobEnd{status})
}
