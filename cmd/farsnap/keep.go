package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"farsnap/internal/base/progress"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/keep"
	"farsnap/internal/worker/warm"
)

const maxRuleName = 4200

type keepOptions struct {
	pathFlags
	list, remove, wait bool
	name, user         string
}

func init() {
	cmd := &cobra.Command{
		Use:   "keep PATH...",
		Short: "Keep files hydrated in every new snapshot",
		Long: `Make a rule that keeps files hydrated in every new snapshot, and safe from
eviction. They are fetched in the background, behind what jobs are waiting for.

A PATH is as for warm, but always means the newest snapshot. Each is a rule of
that name, and a list is one more. A rule replaces yours of the same name.`,
		Example: `  farsnap keep --wait envs/torch 'data/eval/**/*.json'
  farsnap keep --name startup --from files.txt
  farsnap keep --list
  farsnap keep --remove envs/torch startup`,
	}
	o, flags, report := &keepOptions{}, cmd.Flags(), reports(cmd)
	o.addTo(cmd)
	flags.BoolVar(&o.list, "list", false, "show your rules; root sees everyone's")
	flags.BoolVar(&o.remove, "remove", false, "remove the rules of these paths or names")
	flags.BoolVar(&o.wait, "wait", false, "return only once the files are hydrated")
	flags.StringVar(&o.name, "name", "", "make one rule of this `name` for all the paths")
	flags.StringVar(&o.user, "user", "", "for root: list or remove this `user`'s rules")
	cmd.Args = o.check
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		result, err := o.run(cmd, args)
		leftOut := warm.Report{BadLines: result.BadLines, FirstBadLines: result.FirstBadLines}
		for _, warning := range leftOut.Warnings() {
			cmd.PrintErrln("farsnap:", warning)
		}
		if err != nil {
			return err
		} else if o.remove {
			return report(result, result.PrintRemoved)
		}
		return errors.Join(report(result, result.Print), leftOut.Err())
	}
	root.AddCommand(cmd)
}

func (o *keepOptions) check(cmd *cobra.Command, args []string) error {
	for _, name := range []string{"name", "user"} {
		if flag := cmd.Flag(name); flag.Changed && strings.TrimSpace(flag.Value.String()) == "" {
			return fmt.Errorf("--%s is empty; check the variable that it comes from", name)
		}
	}
	switch {
	case o.list && (o.remove || len(args) > 0 || cmd.Flags().Changed("from") || o.name != ""):
		return errors.New("--list takes no paths, and goes with neither --remove, --from nor --name")
	case o.remove && o.wait:
		return errors.New("--remove takes effect at once; leave out --wait")
	case o.user != "" && !o.list && !o.remove:
		return errors.New("--user goes with --list or --remove; a rule is its maker's")
	case len(o.name) > maxRuleName:
		return fmt.Errorf("--name can have at most %d bytes", maxRuleName)
	case o.remove && o.from != "" && o.listName() == "":
		return errors.New("only a list in a file gives its rule a name; give the one that `farsnap keep --list` shows")
	case o.list, o.remove && o.name != "":
		return nil
	}
	return o.pathFlags.check(cmd, args)
}

// descriptor matches the paths that mean another file in each process.
var descriptor = regexp.MustCompile(`^/(dev/(stdin$|fd/)|proc/)`)

// listName is that of the rule for a list in a file, so that a new version of it replaces the old.
func (o *keepOptions) listName() string {
	path, err := filepath.Abs(o.from)
	if info, _ := os.Stat(path); o.from == "" || o.from == "-" || err != nil || descriptor.MatchString(path) || info != nil && !info.Mode().IsRegular() {
		return ""
	}
	return "list:" + path
}

func (o *keepOptions) run(cmd *cobra.Command, args []string) (result keep.Report, err error) {
	cfg, err := loadConfigOnceServed()
	if err != nil {
		return result, err
	}
	order := &pb.KeepOrder{Name: []byte(o.name), ListName: []byte(o.listName()), SourcePath: []byte(o.sourcePath), Wait: o.wait}
	if o.name != "" {
		order.ListName = nil
	}
	if o.list {
		order.Verb = pb.KeepOrder_LIST
	} else if o.remove {
		order.Verb, o.from = pb.KeepOrder_REMOVE, ""
	}
	if o.user != "" {
		uid, err := lease.LookupUser(o.user)
		if order.Uid = &uid; err != nil {
			return result, err
		}
	}
	targets, done, err := o.open(cmd, pb.WarmVerb_WARM_VERB_ESTIMATE, args)
	if err != nil {
		return result, err
	}
	defer done()
	next := func() (part []*pb.WarmTarget, err error) {
		if len(args) == 0 && o.from == "" {
			return nil, io.EOF
		}
		part, err = targets.Next()
		for i := 0; o.remove && i < len(part); i++ { // An argument may be a rule's name.
			part[i].Verbatim, args = []byte(args[0]), args[1:]
		}
		return part, err
	}
	var latest atomic.Pointer[keep.Report]
	latest.Store(&keep.Report{})
	defer progress.Show(cmd.ErrOrStderr(), func() string { return latest.Load().Line() })()
	return agent.KeepRules(cmd.Context(), cfg, order, next, func(r keep.Report) { latest.Store(&r) })
}
