package pb

import (
	"fmt"
	"strings"
)

// StoresAccount is charged with the stores' own requests, for evacuation and repair.
const StoresAccount = "(stores)"

// Account returns what a pin's requests for blocks are charged to: its owner and its job.
func (p *Pin) Account() string { return fmt.Sprintf("%d:%s", p.Owner.GetUid(), p.Job()) }

// SplitAccount undoes Pin.Account. The site's own work has a job and no user.
func SplitAccount(account string) (user, job string) {
	if user, job, ok := strings.Cut(account, ":"); ok {
		return user, job
	}
	return "", account
}
