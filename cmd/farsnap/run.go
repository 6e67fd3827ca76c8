package main

import (
	"cmp"

	"github.com/spf13/cobra"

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
	request, writable := viewFlags(cmd), writableFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		j, err := prepareJob(cmd, request(*at), writable)
		if err != nil {
			return err
		}
		return jobResult(j.Run(args, ""))
	}
	root.AddCommand(cmd)
}

func prepareJob(cmd *cobra.Command, request *pb.ViewRequest, writable func(*pb.ViewRequest) error) (*job.Job, error) {
	if err := writable(request); err != nil {
		return nil, err
	}
	cfg, err := loadConfig()
	if err != nil {
		return nil, err
	}
	defer sayIfWaiting(cmd)()
	return job.Prepare(cmd.Context(), cfg, request)
}

// jobEnd ends the program as its command ended.
type jobEnd struct{ status job.Status }

func (e jobEnd) Error() string { return exitCode(e.status.Code).Error() }

func jobResult(status job.Status, err error) error {
	return cmp.Or[error](err, jobEnd{status})
}
