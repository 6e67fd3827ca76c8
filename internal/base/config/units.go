package config

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes, written as "500 GB" or "2 TiB". Like the other
// units here, it also serves as a command-line flag.
type Size int64

// Rate is in bytes a second, written as "10Gbit" or "200 MB/s".
type Rate int64

// Duration is written as "90s" or "5m".
type Duration time.Duration

// fraction has no unit, and is likelier meant as a share of the disk than as bytes.
var fraction = regexp.MustCompile(`\.[0-9]*[1-9][0-9]*\s*$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	// ParseBytes drops commas, which would read "1,5 GB" as 15.
	if err != nil || n > math.MaxInt64 || bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%q is not a size; write it like \"500 GB\" or \"2 TiB\"", text)
	}
	if strings.ContainsAny(string(text), "123456789") && n == 0 || fraction.Match(text) {
		return fmt.Errorf("%q is not a whole number of bytes; write it with a unit, like \"500 GB\"", text)
	}
	*s = Size(n)
	return nil
}

// ratePattern wants a unit, since "10G" could be bits or bytes. Zero needs none.
var ratePattern = regexp.MustCompile(`^(?:([0-9.]+ *(?i:[kmgt]i?)?)((?i:bits?)|b|B)(?:/s|ps)?|0)$`)

// caselessRate was typed without capitals, so its "b" could be either too.
var caselessRate = regexp.MustCompile(`[mgt]i?b(/s)?\s*$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error {
	parts := ratePattern.FindSubmatch(bytes.TrimSpace(text))
	var size Size
	if parts == nil || caselessRate.Match(text) || parts[1] != nil && size.UnmarshalText(parts[1]) != nil {
		return fmt.Errorf("%q is not a rate; write it like \"10Gbit\" or \"200 MB/s\"", text)
	}
	*r = Rate(size)
	if string(parts[2]) != "B" {
		*r /= 8
	}
	if *r == 0 && size != 0 { // Zero means no cap.
		return fmt.Errorf("%q is under a byte a second; write it like \"10Gbit\"", text)
	}
	return nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(days.ReplaceAllStringFunc(strings.ReplaceAll(string(text), " ", ""), func(days string) string {
		n, _ := strconv.ParseFloat(strings.TrimSuffix(days, "d"), 64) // It is a number, and ParseDuration refuses a huge one.
		return strconv.FormatFloat(24*n, 'f', -1, 64) + "h"
	}))
	if err != nil || v < 0 {
		return fmt.Errorf("%q is not a duration; write it like \"90s\", \"5m\", \"24h\" or \"30d\"", text)
	}
	*d = Duration(v)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(exactly(int64(s))), nil }

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) { return []byte(exactly(int64(r)) + "/s"), nil }

// exactly writes bytes in the unit that gives the smallest whole number.
func exactly(n int64) string {
	unit, name := int64(1), "B"
	for _, u := range []string{"kB", "KiB", "MB", "MiB", "GB", "GiB", "TB", "TiB"} {
		if size, _ := humanize.ParseBytes("1" + u); n != 0 && n%int64(size) == 0 {
			unit, name = int64(size), u
		}
	}
	return fmt.Sprintf("%d %s", n/unit, name)
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// String shows a negative size, which stands for an unknown one, as "?".
func (s Size) String() string {
	if s < 0 {
		return "?"
	}
	return humanize.IBytes(uint64(s))
}

func (r Rate) String() string     { return humanize.SIWithDigits(float64(r)*8, 2, "bit/s") }
func (d Duration) String() string { return time.Duration(d).String() }

// Rough is for people. It rounds, and counts days.
func (d Duration) Rough() string {
	const day = 24 * time.Hour
	switch v := time.Duration(d); {
	case v >= 2*day:
		v = v.Round(time.Hour)
		return strings.Replace(fmt.Sprintf("%dd%dh", v/day, v%day/time.Hour), "d0h", "d", 1)
	case v >= time.Hour:
		return strings.Replace(strings.TrimSuffix(v.Round(time.Minute).String(), "0s"), "h0m", "h", 1)
	default:
		return v.Round(time.Second).String()
	}
}

// days matches those at the start of a duration, which package time doesn't know.
var days = regexp.MustCompile(`^\d+(\.\d+)?d`)

// Set implements pflag.Value.
func (s *Size) Set(text string) error { return s.UnmarshalText([]byte(text)) }

// Set implements pflag.Value.
func (r *Rate) Set(text string) error { return r.UnmarshalText([]byte(text)) }

// Set implements pflag.Value.
func (d *Duration) Set(text string) error { return d.UnmarshalText([]byte(text)) }

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// Type implements pflag.Value.
func (*Rate) Type() string { return "rate" }

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }
