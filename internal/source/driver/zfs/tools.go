package zfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
)

// run runs zfs or zpool. It returns the output even if the command fails.
func run(ctx context.Context, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, program, args...)
	out, err := cmd.Output()
	if ctx.Err() != nil {
		err = ctx.Err()
	} else if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("`%s %s` said %.300q", program, args[0], bytes.TrimSpace(exit.Stderr))
	}
	return string(out), err
}

// row has a dataset's properties by name.
type row map[string]string

func (r row) number(property string) uint64 {
	n, _ := strconv.ParseUint(r[property], 10, 64) // "-" is zero.
	return n
}

// list runs `zfs list`. Only the last property may have tabs in it.
func list(ctx context.Context, properties string, args ...string) (rows []row, err error) {
	names := strings.Split(properties, ",")
	out, err := run(ctx, "zfs", append([]string{"list", "-Hp", "-o", properties}, args...)...)
	for line := range strings.Lines(out) {
		values := strings.SplitN(strings.TrimSuffix(line, "\n"), "\t", len(names))
		if len(values) != len(names) {
			return nil, fmt.Errorf("can't read the line %.100q from `zfs list`; take the line breaks out of that property", line)
		}
		r := row{}
		for i, name := range names {
			r[name] = values[i]
		}
		rows = append(rows, r)
	}
	return rows, err
}

// getLocal returns a property of those datasets that have it set on themselves, and
// not by inheritance or by `zfs receive`.
func getLocal(ctx context.Context, property string, datasets ...string) (map[string]string, error) {
	return get(ctx, append([]string{property}, datasets...)...)
}

// get runs `zfs get` for one property, and returns its local values.
func get(ctx context.Context, args ...string) (map[string]string, error) {
	out, err := run(ctx, "zfs", append([]string{"get", "-Hp", "-s", "local", "-o", "name,value"}, args...)...)
	values := map[string]string{}
	for line := range strings.Lines(out) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		values[name] = value
	}
	return values, err
}

func datasetOf(snapshot string) string { return snapshot[:strings.IndexByte(snapshot, '@')] }
func shortName(snapshot string) string { return snapshot[strings.IndexByte(snapshot, '@')+1:] }
