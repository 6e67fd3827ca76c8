package workload

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// Progress counts workers by what they are doing, and what they have done.
type Progress struct {
	// Passed[n] is the number that have passed n moments: waiting, joining, listing,
	// reading the shared set, starting to stream, and ready.
	Passed [moments + 1]int
	Failed int
	Wrong  int
	Lost   int
	// Training is those that are ready, and have yet to finish their epochs.
	Training int

	SharedFiles, ReadBytes int64
	// Front is the worker that has read the most shared files, and FrontFiles how many.
	Front      int
	FrontFiles int64
}

// Progress may be called at any time.
func (c *Group) Progress() (p Progress) {
	for _, w := range c.workers {
		w.update(func(r *WorkerResult) {
			switch {
			case r.Wrong != "":
				p.Wrong++
			case r.Lost:
				p.Lost++
			case r.Failure != "":
				p.Failed++
			default:
				p.Passed[len(r.Seconds)]++
				if c.plan.Variant == Epochs && len(r.Seconds) == moments && len(r.Epochs) < epochs {
					p.Training++
				}
			}
		})
		shared := w.shared.Load()
		p.SharedFiles += shared
		if shared > p.FrontFiles {
			p.Front, p.FrontFiles = w.number, shared
		}
		p.ReadBytes += w.read.Load()
	}
	return p
}

// Add returns the progress of both groups.
func (p Progress) Add(o Progress) Progress {
	for i, n := range o.Passed {
		p.Passed[i] += n
	}
	if o.FrontFiles > p.FrontFiles {
		p.Front, p.FrontFiles = o.Front, o.FrontFiles
	}
	p.Failed, p.Wrong, p.Lost = p.Failed+o.Failed, p.Wrong+o.Wrong, p.Lost+o.Lost
	p.Training += o.Training
	p.SharedFiles, p.ReadBytes = p.SharedFiles+o.SharedFiles, p.ReadBytes+o.ReadBytes
	return p
}

// Settled returns the number of workers that have done all that is timed, or never will.
func (p Progress) Settled() int { return p.Passed[moments] - p.Training + p.Failed + p.Wrong + p.Lost }

func (p Progress) String() string {
	text := fmt.Sprintf("%d waiting, %d joining, %d listing, %d on shared files, %d starting streams, %d ready",
		p.Passed[0], p.Passed[1], p.Passed[2], p.Passed[3], p.Passed[4], p.Passed[5])
	if p.Failed+p.Wrong > 0 {
		text += fmt.Sprintf(", %d failed, %d WRONG", p.Failed, p.Wrong)
	}
	if p.Lost > 0 {
		text += fmt.Sprintf(", %d lost", p.Lost)
	}
	return text + fmt.Sprintf("; %s files, %s", humanize.Comma(p.SharedFiles), Bytes(p.ReadBytes))
}
