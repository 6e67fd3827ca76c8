// Package x has the switches of trials.
package x

import (
	"os"
	"strconv"
	"strings"
)

var all = func() map[string]int {
	m := map[string]int{}
	for s := range strings.SplitSeq(os.Getenv("X"), ",") {
		name, value, has := strings.Cut(s, "=")
		if m[name] = 1; has {
			m[name], _ = strconv.Atoi(value)
		}
	}
	return m
}()

// Int returns a switch's value, or else usual.
func Int(name string, usual int) int {
	if v, ok := all[name]; ok {
		return v
	}
	return usual
}

// On reports whether a switch is set.
func On(name string) bool { return all[name] != 0 }
