package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/lab"
	"farsnap/internal/lab/storm"
	"farsnap/internal/rpc/pki"
)

func newBurstMachine() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "machine --index N --prefix NAME --catalogs RANGES --stores RANGES --worker-machines RANGES",
		Short: "Play one machine's part in a burst on separate machines",
		Long: `Play one machine's part in a burst on separate machines. Run it on all of them at
once, as root, with the same flags but for --index. The first run seeds the tree, and
later ones start from a copy of those disks. The source's machine prints and saves
the report. A machine without a role waits until the run is over.`,
		Example: `  farsnap lab burst machine --index 17 --prefix host --authority ca --dir /var/tmp/burst \
    --catalogs 1-3 --stores 4-17 --worker-machines 18-64 --files 50M --seed 7 --look-ahead`,
		Args: cobra.NoArgs,
	}
	o, flags := storm.Options{CacheSize: 512 << 20, StoreCapacity: 6e9}, cmd.Flags()
	flags.IntVar(&o.Index, "index", 0, "this machine's number")
	flags.StringVar(&o.Prefix, "prefix", "", "what makes a machine's `name` or address when its number is added")
	flags.IntVar(&o.Port, "port", 7400, "the first of each machine's ports; it needs six, and one for each mount")
	flags.IntVar(&o.Source, "source", 0, "the source's machine, which also coordinates")
	flags.Var(&o.Catalogs, "catalogs", "the catalog nodes' machines, such as 1-3; those after the fifth are mirrors")
	flags.Var(&o.Stores, "stores", "the stores' machines, such as 4-17,65-106")
	flags.Var(&o.Workers, "worker-machines", "the workers' machines")
	flags.IntVar(&o.Mounts, "mounts", 8, "on each worker machine, each with its own agent")
	flags.IntVar(&o.Clients, "clients", 0, "library clients on each worker machine, in place of mounts")
	cmd.MarkFlagsMutuallyExclusive("mounts", "clients")
	flags.IntVar(&o.Plan.Workers, "workers", 0, "in the whole burst, five to a job (default: every mount or client)")
	namespaceFlags(flags, &o.Plan)
	paceFlags(flags, &o.Plan)
	burstJobFlags(flags, &o.Jobs)
	setDiff := variantFlags(flags, &o.Plan)
	flags.BoolVar(&o.LookAhead, "look-ahead", false, "have every job ask for look-ahead")
	flags.BoolVar(&o.Peers, "peer-listen", true, "give the agents peer_listen")
	flags.Var(&o.CacheSize, "cache", "of each agent or client")
	flags.Var(&o.StoreCapacity, "store-capacity", "of each store")
	flags.StringArrayVar(&o.Settings, "set", nil, "a further `SECTION.KEY=VALUE`, in TOML, for each config with that section")
	flags.Var(&o.RTT, "rtt", "emulate a link with this round trip, on the source's machine")
	flags.Var(&o.Rate, "rate", "emulate a link with this rate each way")
	program := programFlag(flags)
	cmd.MarkFlagsMutuallyExclusive("program", "clients") // Clients are of this release.
	seeder := flags.String("seed-with", "", "the `binary` that seeds the tree; later releases can share an earlier one's (default: --program)")
	flags.BoolVar(&o.Reseed, "reseed", false, "seed the tree even if its disks are saved")
	flags.BoolVar(&o.SeedOnly, "seed-only", false, "only seed the tree, which needs no stores or workers")
	flags.DurationVar(&o.Touch, "touch", 20*time.Second, "spend at most this long on filling the page cache beforehand")
	flags.BoolVar(&o.Floor, "floor", true, "measure the network after the burst; if false, take an earlier run's figures")
	flags.BoolVar(&o.Profile, "profile", false, "profile each role's first machine with perf")
	flags.DurationVar(&o.Wait, "wait", 30*time.Second, "for a machine that is absent or silent")
	flags.IntVar(&o.Tolerate, "tolerate", 0, "start even if this many stores' or workers' machines are missing")
	flags.DurationVar(&o.Timeout, "timeout", 3*time.Minute, "of the seed, and after which workers that aren't ready have failed")
	flags.StringVar(&o.Dir, "dir", "", "this machine's `directory` for disks, which stay between runs")
	flags.StringVar(&o.Authority, "authority", "", "the `directory` that the authority verb made")
	flags.StringVar(&o.Out, "out", "", "the `directory` for reports, on the source's machine (default: reports in --dir)")
	flags.StringVar(&o.Name, "name", "burst", "of this run's report")
	requireFlags(cmd, "index", "prefix", "catalogs", "files", "seed", "dir", "authority")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		setDiff()
		if o.Program, err = lab.FindProgram(*program); err != nil {
			return err
		}
		if o.Seeder, err = lab.FindProgram(cmp.Or(*seeder, *program)); err != nil {
			return err
		}
		if o.Dir, err = filepath.Abs(o.Dir); err != nil {
			return err
		}
		o.Out, o.Progress = cmp.Or(o.Out, filepath.Join(o.Dir, "reports")), cmd.ErrOrStderr()
		result, err := storm.Play(cmd.Context(), o)
		if result == nil {
			return err
		}
		return errors.Join(err, report(result, result.Print))
	}
	return cmd
}

func newBurstAuthority() *cobra.Command {
	return &cobra.Command{
		Use:     "authority DIR",
		Short:   "Make the certificate authority that every machine of a burst needs a copy of",
		Example: "  farsnap lab burst authority ca",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if used, _ := os.ReadDir(args[0]); len(used) > 0 {
				return fmt.Errorf("%s isn't empty; use the authority in it, or name a new directory", args[0])
			}
			_, err := pki.NewAuthority(args[0])
			return err
		},
	}
}
