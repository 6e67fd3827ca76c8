package pb

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRedactHidesTheSourcesNamesOnly(t *testing.T) {
	problems := func() []*Problem {
		return []*Problem{
			{What: "can't take a snapshot: open home/secret: input/output error"},
			{What: fmt.Sprintf("%q has too many xattrs", `a"secret\`), Remedy: `mend "secret`},
			{What: "dataset tank/secret is gone", Public: "a dataset is gone"},
		}
	}
	survey := &SiteSurvey{Catalogs: []*CatalogAnswer{{Report: &ReplicaReport{
		Source: &SourceReport{Problems: problems()}, Problems: append(problems(), &Problem{What: `catalog node "b" is down`}),
	}}}}
	redacted := Redact(survey, 1000)
	assert.NotContains(t, redacted.String(), "secret")
	var shown []string
	for _, p := range redacted.Catalogs[0].Report.Problems {
		shown = append(shown, p.What)
	}
	assert.Equal(t, []string{
		"can't take a snapshot; root can see why", "(hidden) has too many xattrs", "a dataset is gone", `catalog node "b" is down`,
	}, shown)
	assert.Contains(t, Redact(survey, 0).String(), "secret")
}
