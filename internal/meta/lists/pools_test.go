package lists

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestAPoolListsThoseWhoCallAndOnlyWhenTheyChange(t *testing.T) {
	p, now, request := newPools(), time.Now(), &pb.JoinPoolRequest{Pin: "pin"}
	p.join(&pb.JoinPoolRequest{Pin: "other"}, "c", now)
	p.join(request, "a", now)
	both := p.join(request, "b", now)
	assert.ElementsMatch(t, []string{"a", "b"}, both.Addresses)
	request.Sum = both.Sum
	assert.Empty(t, p.join(request, "a", now.Add(memberLifetime)).Addresses)
	now = now.Add(2 * memberLifetime)
	assert.Equal(t, []string{"a"}, p.join(request, "a", now).Addresses)
	for i := range 2 * pb.MaxPoolMembers {
		p.join(request, fmt.Sprint(i), now)
	}
	assert.Len(t, p.join(request, "a", now).Addresses, pb.MaxPoolMembers)
}
