package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/job"
	"farsnap/internal/worker/layer"
)

// keepNothing is the value of a bare --writable.
const keepNothing = os.DevNull

// writableFlags gives cmd the flags that ask for a layer, and returns what adds them to a request.
func writableFlags(cmd *cobra.Command) func(*pb.ViewRequest) error {
	flags := cmd.Flags()
	keep := flags.String("writable", "", "let the job write over its view; the writes go when it ends, unless --writable=`DIR` keeps them")
	flags.Lookup("writable").NoOptDefVal = keepNothing
	var size config.Size
	flags.Var(&size, "writable-size", "the room for those writes on the worker's disk (default: at most an eighth of what you may take, up to 16 GiB)")
	rebase := flags.Bool("writable-rebase", false, "lay DIR over this snapshot though it was kept over another")
	return func(r *pb.ViewRequest) (err error) {
		switch {
		case *keep == "" && flags.Changed("writable"):
			return usageError{errors.New("--writable= is empty; check the variable that it comes from")}
		case *keep == "true" || *keep == "false":
			return usageError{fmt.Errorf("--writable takes a directory or nothing; write ./%s for one of that name", *keep)}
		case strings.HasPrefix(*keep, "~"):
			return usageError{errors.New("--writable: the shell doesn't expand ~ after =; write $HOME")}
		case *keep == keepNothing && flags.ArgsLenAtDash() < 0 && flags.Arg(1) == "--":
			return usageError{fmt.Errorf("write --writable=%s to keep the writes there, or put -- before the command", flags.Arg(0))}
		case *rebase && (*keep == "" || *keep == keepNothing):
			return usageError{errors.New("--writable-rebase needs --writable=DIR")}
		case flags.Changed("writable-size") && (*keep == "" || size <= 0):
			return usageError{errors.New("--writable-size needs --writable, and a size such as 10GiB")}
		case *keep == "":
			return nil
		}
		r.Writable = &pb.Writable{Size: int64(size), Rebase: *rebase}
		if *keep != keepNothing {
			r.Writable.Keep, err = makeKept("--writable", *keep)
		}
		return err
	}
}

// makeKept makes the directory that keeps a job's writes, and returns its path without links.
func makeKept(flag, dir string) ([]byte, error) {
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		dir, err = abspath.Of(dir)
	}
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; give a directory that you can write", flag, err)
	}
	return []byte(dir), nil
}

// whyKeptWaits is for a job whose layer the agent is making.
func whyKeptWaits(keep []byte) (whom, why string) {
	holder, _ := layer.HolderOf(string(keep)) // The agent says what is wrong with a mark.
	host, _ := os.Hostname()
	if isOwn := holder.PID == os.Getpid() && holder.Worker == host; holder.Layer != "" && !isOwn {
		return fmt.Sprintf("%q", keep), fmt.Sprint("it is in use by ", holder)
	}
	return fmt.Sprintf("the copy of %q", keep), "it is large or slow, or another job's copy has locked it"
}

type layerReport struct {
	ID        string    `json:"id"`
	UID       uint32    `json:"uid"`
	Bytes     int64     `json:"bytes"`
	FreeBytes int64     `json:"free_bytes"`
	Keep      string    `json:"keep"`
	Since     time.Time `json:"since"`
	State     string    `json:"state"`
	Failure   string    `json:"failure"`
}

func init() {
	cmd := &cobra.Command{
		Use:     "layers",
		Short:   "List your jobs' writable layers on this worker",
		Example: "  farsnap layers",
		Args:    cobra.NoArgs,
	}
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		list, err := agent.CallLayers(cmd.Context(), cfg, pb.LayersClient.List, &pb.Empty{})
		if err != nil {
			return err
		}
		layers := []layerReport{}
		for _, l := range list.Layers {
			state := "running"
			if l.Failure != "" {
				state = "unsaved"
			} else if l.Ended {
				state = "ending"
			}
			layers = append(layers, layerReport{l.Id, l.Uid, l.Size, l.Free, string(l.Keep), time.Unix(l.SinceUnix, 0), state, l.Failure})
		}
		return report(layers, func(w io.Writer) { printLayers(w, layers) })
	}
	cmd.AddCommand(saveLayerCommand(), discardLayerCommand(), releaseLayerCommand())
	root.AddCommand(cmd)
}

func printLayers(out io.Writer, layers []layerReport) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tUID\tSIZE\tFREE\tSTATE\tKEPT IN")
	for _, l := range layers {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%q\n", l.ID, l.UID, humanize.IBytes(uint64(l.Bytes)), humanize.IBytes(uint64(l.FreeBytes)), l.State, l.Keep)
	}
	table.Flush()
	for _, l := range layers {
		if l.Failure != "" {
			fmt.Fprintf(out, "%s: %s\n", l.ID, printable.Line(l.Failure))
		}
	}
}

func saveLayerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "save ID",
		Short:   "Copy the writes of an unsaved layer to its directory, and remove the layer",
		Example: "  farsnap layers save 3f9c01ab77d2 --to /scratch/me/trial-7",
		Args:    cobra.ExactArgs(1),
	}
	to := cmd.Flags().String("to", "", "copy to this new `directory` instead")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		r := &pb.LayerRequest{Id: args[0]}
		cfg, err := loadConfig()
		if _, missing := os.Stat(*to); err == nil && *to != "" && missing != nil && os.Geteuid() == 0 {
			*to, err = abspath.Of(*to) // The copy makes it, as the layer's user.
			r.Keep = []byte(*to)
		} else if err == nil && cmd.Flags().Changed("to") {
			r.Keep, err = makeKept("--to", *to)
		}
		if err != nil {
			return err
		}
		report, err := agent.CallLayers(cmd.Context(), cfg, pb.LayersClient.Rescue, r)
		if err != nil {
			return err
		}
		return job.JudgeLayer(io.Discard, report, "")
	}
	return cmd
}

func discardLayerCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "discard ID",
		Short:   "Remove an unsaved layer, and lose its writes",
		Example: "  farsnap layers discard 3f9c01ab77d2",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, err := loadConfig()
			if err == nil {
				_, err = agent.CallLayers(cmd.Context(), cfg, pb.LayersClient.Discard, &pb.LayerRequest{Id: args[0]})
			}
			return err
		},
	}
}

func releaseLayerCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "release ID DIR",
		Short: "Let other jobs have a directory without the writes of the layer that holds it",
		Long: `Let other jobs have a directory without the writes of the layer that holds it, as
when that layer's worker has crashed. This works on any machine that has DIR. If
the layer comes back, only "layers save --to" can copy it, to a new directory.`,
		Example: "  farsnap layers release 3f9c01ab77d2 ~/trial",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			id, dir := args[0], args[1]
			switch holder, err := layer.Release(dir, id); {
			case err != nil:
				return fmt.Errorf("release %q: %w", dir, err)
			case holder.Layer != "" && holder.Layer != id:
				return fmt.Errorf("%q is in use by %v, and not by layer %.40q", dir, holder, id)
			}
			return nil
		},
	}
}
