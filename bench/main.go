// Bench measures farsnap and its peers through the emulated link, on one machine.
// It prints one line for each figure, and stops at the first wrong answer. It
// drives the farsnap binary by its commands, so that it can time older ones too.
//
//	bench [-farsnap BINARY] [-env DIR] ROW[:SYSTEM]...
//
// It needs root. docs/performance.md lists the rows.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
)

var (
	program  = flag.String("farsnap", "farsnap", "the `binary` to measure")
	pyenv    = flag.String("env", "", "a Python `environment` with numpy, scipy, pandas, scikit-learn and matplotlib, or with what formats.py imports")
	image    = flag.String("image", "", "the `file` in which the subvolume row keeps its btrfs image between runs")
	cacheDir = flag.String("cache", "", "the `directory` that stands for a worker's disk in the epoch row (default: the temporary one)")
)

// rows maps a name to its measurement, and to its default argument.
var rows = map[string]struct {
	measure  func(*run, string)
	argument string
}{
	"import":    {coldImport, "farsnap"},
	"warm":      {warmEnvironment, "farsnap"},
	"serial":    {serialReads, "farsnap"},
	"large":     {largeFile, "farsnap"},
	"burst":     {smallBurst, "farsnap"},
	"btrfs":     {btrfsTree, "farsnap"},
	"big":       {bigFiles(1), "5M"},
	"parts":     {bigFiles(4), "5M"},
	"streams":   {streams, "5M"},
	"scattered": {scattered, "5M"},
	"format":    {format, "parquet"},
	"epoch":     {laterEpochs, "farsnap"},
	"cold":      {coldEpochs, "40000,1Gbit"},
	"loader":    {dataLoader, "files"},
	"order":     {orderedEpoch, "10Gbit"},
	"pool":      {pooledEpochs, "32"},
	"edits":     {edits, "3m"},
	"copies":    {copies, "medium"},
	"names":     {names, "1M"},
	"walk":      {walk, "1M"},
	"tree":      {treeSpeed, "50M"},
	"subvolume": {subvolume, "50M"},
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	failed := false
	if flag.NArg() == 0 {
		fmt.Fprintln(os.Stderr, "bench: name one or more of", slices.Sorted(maps.Keys(rows)))
		failed = true
	}
	for _, name := range flag.Args() {
		if err := measure(ctx, name); err != nil {
			fmt.Fprintf(os.Stderr, "bench: %s: %v\n", name, err)
			failed = true
		}
	}
	stop()
	if failed {
		os.Exit(1)
	}
}

func measure(ctx context.Context, name string) (err error) {
	kind, argument, _ := strings.Cut(name, ":")
	row, ok := rows[kind]
	if !ok {
		return fmt.Errorf("no such row; name one of %v", slices.Sorted(maps.Keys(rows)))
	}
	argument = cmp.Or(argument, row.argument)
	r := &run{ctx: ctx, name: kind + ":" + argument}
	if r.dir, err = os.MkdirTemp("", "farsnap-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.dir)
	defer r.undo()
	return attempt(func() { row.measure(r, argument) })
}
