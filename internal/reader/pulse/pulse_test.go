package pulse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

func TestAJobIsWhatItMostlyDidSinceTheLastLook(t *testing.T) {
	const most, little = 8 * time.Second, time.Second
	for want, now := range map[pb.Activity]view.Stats{
		pb.Activity_ACTIVITY_RUNNING:  {},
		pb.Activity_ACTIVITY_READING:  {ReadBytes: 1, SiteBytes: 1, Waited: view.Waited{Source: little}},
		pb.Activity_ACTIVITY_LISTINGS: {Waited: view.Waited{Listings: most, Site: little}},
		pb.Activity_ACTIVITY_CONTENTS: {Waited: view.Waited{Site: most}},
		pb.Activity_ACTIVITY_STORES:   {SiteBytes: 1, Waited: view.Waited{Site: most, Source: little}},
		pb.Activity_ACTIVITY_LINK:     {SiteBytes: 1, Waited: view.Waited{Site: little, Source: most}},
	} {
		assert.Equal(t, want, activity(view.Stats{}, now, 10*time.Second, nil))
		assert.Equal(t, pb.Activity_ACTIVITY_RUNNING, activity(now, now, 10*time.Second, nil))
		assert.Equal(t, pb.Activity_ACTIVITY_OUTAGE, activity(view.Stats{}, now, 10*time.Second, &pb.Problem{What: "no store answers"}))
	}
}
