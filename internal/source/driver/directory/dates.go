package directory

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A name has a date only if there is one way to read it. A misread date would order snapshots wrongly, where a missing one has them refused.

const (
	// zoneSkew is how far ahead of UTC a date in a name may be.
	zoneSkew = 24 * time.Hour
	dayForm  = "20060102"
	dateForm = dayForm + "150405"
	months   = `jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?|oct(ober)?|nov(ember)?|dec(ember)?`
)

var (
	digits   = regexp.MustCompile(`\d+`)
	unixTime = regexp.MustCompile(`(?:^|\D)([12]\d{9})(?:\D|$)`)
	day      = regexp.MustCompile(`^(20\d\d)(?:(\d\d)(\d\d)|\D(\d\d?)\D(\d\d?))`)
	western  = regexp.MustCompile(`^-(0[1-9]00|1[01]00|0[239]30)$`)
	saysUTC  = regexp.MustCompile(`\dZ(?:[^a-zA-Z]|$)|UTC|@GMT-`)
	// What follows the year of a date that begins like yearLast is a time, though it may look like a month and a day.
	yearLast = regexp.MustCompile(`(?i)((^|\D)\d\d?\D\d\d?\D|(^|[^a-z])(` + months + `)(\D?\d\d?)?[\W_]{0,2})$`)
	// clock has a time with separators or one without, then AM or PM, and then an offset from UTC.
	clock = regexp.MustCompile(`(?i)^(?:\D?|[\W_]+(?:at[\W_])?)(?:(\d\d?)[hm_:.-](\d\d?)(?:[m_:.-](\d\d?))?|(\d\d)(?:(\d\d)(?:[_:.-]?(\d\d))?)?)` +
		`(?:[\W_]?([ap])m(?:[^a-z]|$)|(?:[.,]\d+)?([+-]\d\d):?(\d\d)(?:\D|$)|[^\da-f]|$)`)
)

// dateIn returns the series and the rank that a name gives, and the time that it most likely means. A date in the future
// is a mistake, which mustn't make all that follow seem older. The rank doesn't depend on this machine's zone.
func dateIn(name string, now time.Time) (series, rank string, at time.Time) {
	stamp := stampIn(name)
	text := (stamp.digits + strings.Repeat("0", len(dateForm)))[:len(dateForm)]
	if utc, err := time.Parse(dateForm+"-0700", text+cmp.Or(stamp.offset, "+0000")); err == nil && utc.Before(now.Add(zoneSkew)) {
		if at = utc; stamp.offset == "" && !saysUTC.MatchString(name) {
			local, _ := time.ParseInLocation(dateForm, text, time.Local) // It has just been parsed.
			if at = later(utc, local); at.After(now) {
				at = earlier(utc, local)
			}
		}
		if west := utc.Add(westOf(stamp.dashed)); stamp.dashed != "" && !west.After(now) {
			at = west
		}
		return dateSeries + stamp.dashed, utc.UTC().Format(dateForm), at.UTC()
	}
	if found := unixTime.FindStringSubmatch(name); found != nil {
		if seconds, _ := strconv.ParseInt(found[1], 10, 64); seconds < now.Add(zoneSkew).Unix() {
			return unixSeries, found[1], time.Unix(seconds, 0).UTC()
		}
	}
	return "", "", time.Time{}
}

// stamp is the date in a name.
type stamp struct {
	digits string // as much of dateForm as it gives
	offset string // from UTC, if it has one
	dashed string // what may be an offset west of UTC, or else a dash and another number
	width  int    // of the number after the day, which may be a job's
}

func (s stamp) hasMinutes() bool { return len(s.digits) >= len(dayForm+"1504") }

// westOf returns how far an offset is behind UTC, or zero for none.
func westOf(offset string) time.Duration {
	zoned, _ := time.Parse("-0700", offset)
	_, east := zoned.Zone()
	return -time.Duration(east) * time.Second
}

// stampIn returns the most exact date in a name, since another may be that of the data or of their expiry. It is zero if two are as exact.
func stampIn(name string) (best stamp) {
	var tied bool
	numbers := digits.FindAllStringIndex(name, -1)
	for i := len(numbers) - 1; i >= 0; i-- { // From the end, so that no date passes for the time of the one before.
		before, rest := name[:numbers[i][0]], name[numbers[i][0]:]
		found := stampAt(rest)
		if found.digits == "" || yearLast.MatchString(before) && !endsWithDay(before, numbers[:i]) {
			continue
		}
		if name = before; len(found.digits) > len(best.digits) {
			best, tied = found, false
		}
		tied = tied || len(found.digits) == len(best.digits) && found.digits+found.offset+found.dashed != best.digits+best.offset+best.dashed
	}
	if tied {
		return stamp{}
	}
	return best
}

// endsWithDay reports whether the last three numbers of a text are a year, a month and a day.
func endsWithDay(text string, numbers [][]int) bool {
	return len(numbers) >= 3 && day.MatchString(text[numbers[len(numbers)-3][0]:])
}

// stampAt reads the date that a text starts with, or returns zero.
func stampAt(text string) stamp {
	d := day.FindStringSubmatch(text)
	if d == nil {
		return stamp{}
	}
	s, rest := stamp{digits: padded(d[1:])}, text[len(d[0]):]
	s.width = len(digits.FindString(rest))
	c := clock.FindStringSubmatch(rest)
	if _, err := time.Parse(dayForm, s.digits); err != nil || c == nil && strings.IndexAny(rest, "0123456789") == 0 {
		return stamp{}
	} else if c == nil {
		return s
	}
	hms, half, offset := padded(c[1:7]), strings.ToUpper(c[7]), c[8]+c[9]
	if hour, err := time.Parse("03PM", hms[:2]+half+"M"); err == nil {
		hms = hour.Format("15") + hms[2:]
	}
	if strings.HasPrefix(offset, "+") || rest[0] == 'T' { // Outside ISO 8601, a dash may only be a separator.
		s.offset = offset
	} else if western.MatchString(offset) {
		s.dashed = offset
	}
	s.digits += hms
	return s
}

// padded joins the numbers that are given, each with at least two digits.
func padded(numbers []string) (text string) {
	for _, n := range numbers {
		if n != "" {
			text += fmt.Sprintf("%02s", n)
		}
	}
	return text
}
