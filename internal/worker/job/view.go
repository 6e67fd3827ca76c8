package job

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/advice"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/mounts"
	"farsnap/internal/worker/results"
)

// MaxTrees bounds those of one job, as the Slurm plug-in does.
const MaxTrees = 8

// Tree asks the agent of one deployment for a view, to be shown at Request.Path.
type Tree struct {
	Config  *config.Config
	Request *pb.ViewRequest
	Flag    string // that gave the path
	// Freshen, if any, waits for the snapshot that Request.Fresh then names.
	Freshen func() error
	// SayIfWaiting tells the user why the view is slow to come, until done is called.
	SayIfWaiting func() (done func())
}

// view is a Tree that has been granted.
type view struct {
	cfg     *config.Config
	at      string
	grant   *pb.ViewGrant
	tree    *os.File
	binds   []results.Bind
	watcher *advice.Watcher
	place   *place
	failure error // of a read
	lost    bool
}

// placeTrees makes each request's path absolute, and returns them.
func placeTrees(trees []Tree) (ats []string, _ error) {
	if len(trees) > MaxTrees {
		return nil, fmt.Errorf("a job may have %d trees", MaxTrees)
	}
	var taken []string // without links
	for _, t := range trees {
		at, resolved, err := placeOf(string(t.Request.Path))
		for _, other := range taken {
			if err == nil && abspath.Overlap(resolved, other) {
				err = fmt.Errorf("the trees at %q and %q would hide one another; give each a path outside the other", other, resolved)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", t.Flag, err)
		}
		t.Request.Path, ats, taken = []byte(at), append(ats, at), append(taken, resolved)
	}
	return ats, nil
}

func placeOf(path string) (at, resolved string, _ error) {
	if !filepath.IsAbs(path) {
		// Not $PWD: a change to one of its links would count as the loss of the view.
		dir, err := unix.Getwd()
		if err != nil {
			return "", "", os.NewSyscallError("getwd", err)
		}
		path = dir + "/" + path
	}
	dir, err := mounts.OpenDir(path)
	if err != nil {
		return "", "", fmt.Errorf("%w; give a directory that exists", err)
	}
	dir.Close()
	if at, err = abspath.Of(path); err != nil {
		return "", "", err
	}
	if resolved, _ = filepath.EvalSymlinks(at); resolved == "/" { // The helper reports an error.
		return "", "", errors.New("a view can't replace the root directory; give one below it")
	}
	return at, resolved, nil
}

// borrow takes the Specs that lie in this tree. A view whose grant was lost ends with this process too.
func (t Tree) borrow(ctx context.Context, specs []results.Spec) (*view, error) {
	if t.Freshen != nil {
		if err := t.Freshen(); err != nil {
			return nil, err
		}
	}
	defer t.SayIfWaiting()()
	v, asked := &view{cfg: t.Config, at: string(t.Request.Path)}, time.Now()
	t.Request.Results = results.Paths(specs)
	err := agent.CallPastRestart(ctx, t.Config, func(c *agent.Client) (err error) {
		if err = c.GiveKept(t.Request.Writable.GetKeep()); err == nil {
			v.grant, v.tree, err = c.Borrow(ctx, t.Request)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	dirs := results.Dirs(t.Config, uint32(os.Geteuid()), specs)
	if v.binds, err = results.Binds(dirs, v.grant.Results, v.grant.View.Pin.Subtrees().Top()); err != nil {
		return nil, fmt.Errorf("--results: %w", err)
	}
	v.place = &place{at: v.at, inView: liesInView(v.at)}
	v.watcher = advice.NewWatcher(os.Stderr, "--look-ahead", v.grant.View)
	v.watcher.ForLayer = time.Duration(v.grant.LayerNanos)
	v.watcher.ForView = time.Since(asked) - v.watcher.ForLayer
	return v, nil
}

func (v *view) inspect(ctx context.Context) (*pb.AgentView, error) {
	return agent.Inspect(ctx, v.cfg, v.grant.Use)
}

// giveBack ends the job's use of the view, and returns nil unless the agent confirms that.
// deserted spares the agent a search of the machine for processes that still use it.
func (v *view) giveBack(deserted bool) *agent.View {
	ctx, cancel := context.WithTimeout(context.Background(), returnTimeout)
	defer cancel()
	client, err := agent.Dial(v.cfg)
	if err != nil {
		return nil
	}
	defer client.Close()
	report, err := client.Return(ctx, v.grant.Use, deserted)
	if err != nil {
		return nil
	}
	return &report
}

// Variables tells a user's job which snapshot it has, and where.
func Variables(cfg *config.Config, at string, granted *pb.Pin, uid uint32) map[string]string {
	pin := agent.ReportPin(granted)
	return map[string]string{
		"FARSNAP_ROOT":           at,
		"FARSNAP_SNAPSHOT":       strconv.FormatUint(pin.Snapshot.Number, 10),
		"FARSNAP_SNAPSHOT_UUID":  pin.Snapshot.UUID.String(),
		"FARSNAP_SNAPSHOT_TAKEN": pin.Snapshot.Taken.Format(time.RFC3339),
		"FARSNAP_PIN_ID":         granted.Id,
		"FARSNAP_PIN":            granted.NameFor(uid),
		"FARSNAP_SUBTREE":        pin.Subtree,
		"FARSNAP_SUBTREES":       strings.Join(granted.Subtrees().Paths(), "\n"),
		"FARSNAP_CONFIG":         cfg.Path,
	}
}

// Numbered gives the variables of a job's tree, counted from 0, their names: those of the second end in _2.
func Numbered(variables map[string]string, tree int) map[string]string {
	if tree == 0 {
		return variables
	}
	numbered := map[string]string{}
	for name, value := range variables {
		numbered[fmt.Sprint(name, "_", tree+1)] = value
	}
	return numbered
}
