package pb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/share"

	"github.com/klauspost/compress/flate"
)

// A rule has at most MaxRulePaths, of MaxRuleBytes in all, and of MaxPackedBytes once packed.
const (
	MaxRulePaths   = 100_000
	MaxRuleBytes   = 32 << 20
	MaxPackedBytes = 3 << 20
)

// RuleStateBytes is what all rules may take of the site's state. It also bounds a list of them, since each counts as leastRuleBytes or more.
const RuleStateBytes, leastRuleBytes = 64 << 20, 4 << 10

// AdmitRules fails if one of those users has more than their share of all rules, which are by key.
func AdmitRules(all map[string]*Rule, uids ...uint32) error {
	left, byUser := int64(RuleStateBytes), map[uint32]int64{}
	for key, rule := range all {
		// A name is in two keys, and a list of the rules quotes it.
		size := max(max(rule.PathsSize, int64(len(rule.Paths)))+int64(2*len(key)+8*(proto.Size(rule)-len(rule.Paths))), leastRuleBytes)
		left -= size
		byUser[rule.Owner.GetUid()] += size
	}
	for _, uid := range uids {
		if own := byUser[uid]; own > share.Of(own+left) {
			return errors.New("you would have too many rules, or too long lists; remove some, or put several paths under one --name")
		}
	}
	return nil
}

// ErrLongRule reports paths past those limits.
var ErrLongRule = errors.New("one call can keep 100,000 paths, of 32 MiB in all, or 3 MiB compressed; name their directories, or use a glob")

// PackPaths returns Rule.Paths. Each path is from the top of the tree.
func PackPaths(paths []string) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = io.WriteString(w, strings.Join(paths, "\x00"))
	_ = w.Close()
	return packed.Bytes()
}

// UnpackPaths undoes PackPaths.
func UnpackPaths(packed []byte) ([]string, error) {
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), MaxRuleBytes+1))
	if len(text) > MaxRuleBytes || bytes.Count(text, []byte{0}) >= MaxRulePaths {
		return nil, ErrLongRule
	}
	return strings.Split(string(text), "\x00"), err
}

// Key tells a rule from all others that exist with it.
func (r *Rule) Key() string { return fmt.Sprintf("%d/%+q", r.GetOwner().GetUid(), r.GetName()) }

// Account is what the rule's fetches are charged to. No pin has such a name.
func (r *Rule) Account() string { return fmt.Sprintf("%d:(keep)", r.GetOwner().GetUid()) }

// InputsJob stands for the job in the accounts of rules that jobs are waiting for. The link has a share for those.
const InputsJob = "(inputs)"

// InputsAccount replaces Account while jobs wait for the rule.
func (r *Rule) InputsAccount() string { return fmt.Sprintf("%d:%s", r.GetOwner().GetUid(), InputsJob) }

// RuleKey is the Rule.Key of an input.
func (in *Input) RuleKey() string { return (&Rule{Owner: &Owner{Uid: in.Uid}, Name: in.Name}).Key() }
