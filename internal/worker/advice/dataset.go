package advice

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/view"
)

const (
	// usualRate is 10 Gbit/s. A worker doesn't know what the link could carry.
	usualRate = config.Rate(1_250_000_000)
	// Fewer files than notableFiles cost a minute at most, and noteCold's hint will do.
	notableFiles = 1000
	// maxNamed bounds what one job hears of its data sets.
	maxNamed = 4
)

// noteDataSet tells a job that waits for a data set file by file what would fetch that, and what it would cost.
func (w *Watcher) noteDataSet(elapsed time.Duration) {
	set := w.last.DataSet
	if _, _, notable := w.coldStall(w.last, elapsed); !notable || set == nil || set.Files < notableFiles {
		return
	}
	key := view.DataSet{Path: set.Path, Partial: set.Partial}
	if w.named[key] || len(w.named) == maxNamed {
		return
	}
	w.named[key], w.hinted = true, true
	dir := shellWord("/" + set.Path) // So it means the same in any working directory.
	where := dir
	if w.pin != "" {
		where = "--pin " + shellWord(w.pin) + " " + dir
	}
	size := fmt.Sprintf("%d files, %v", set.Files, config.Size(set.Bytes))
	remedy := fmt.Sprintf("`farsnap warm %s` fetches them while the job runs, as %s would by itself", where, w.flag)
	if set.Partial {
		size = "at least " + size
		remedy += fmt.Sprintf("; `farsnap estimate %s` says what that costs", where)
	} else if set.ColdBytes > set.RoomBytes {
		remedy = fmt.Sprintf("the %v that is cold doesn't fit in the %v that the stores can spare for this user, so look-ahead can't help; "+
			"`farsnap order` fetches files just before a job reads them", config.Size(set.ColdBytes), config.Size(set.RoomBytes))
	} else {
		cold := float64(set.ColdBytes)
		waits := elapsed.Seconds() / float64(w.sum.coldWaits) * float64(set.Files) * cold / float64(max(set.Bytes, 1))
		remedy = fmt.Sprintf("all would take about %v at this pace; %s: that is %v on the link and in the stores, about %v at %v",
			roughly(waits), remedy, config.Size(set.ColdBytes), roughly(cold/float64(usualRate)), usualRate)
	}
	fmt.Fprintf(w.out, "farsnap: this job waits a round trip for each file that it opens in %s, where it seems to want %s; %s\n", dir, size, remedy)
}

func roughly(seconds float64) string {
	return config.Duration(min(max(seconds, 1), 1e9) * float64(time.Second)).Rough()
}

var plainWord = regexp.MustCompile(`^[\w/][\w/.+=:@-]*$`)

// shellWord lets a name be pasted into a command.
func shellWord(name string) string {
	if plainWord.MatchString(name) {
		return name
	}
	quoted := fmt.Sprintf("%q", name)
	return "$'" + strings.ReplaceAll(quoted[1:len(quoted)-1], "'", `\x27`) + "'"
}
