package pb

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestASiteFindsItsOwnPartOfTheSourcesReport(t *testing.T) {
	first, second := &DestinationReport{Name: "east"}, &DestinationReport{Name: SecondName("east", []byte("second"))}
	report := &SourceReport{Destinations: []*DestinationReport{first, second}}
	assert.Same(t, first, report.Destination("east", []byte("first")))
	assert.Same(t, second, report.Destination("east", []byte("second")))
	assert.Nil(t, report.Destination("west", nil))
}
