package keep

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestANameThatIsNotUTF8PassesThroughTheAgent(t *testing.T) {
	sent, err := json.Marshal(reportOf(&pb.RulesReply{Rules: []*pb.RuleReport{{Rule: &pb.Rule{Name: []byte("m\xfcller")}}}}))
	require.NoError(t, err)
	var got Report
	require.NoError(t, json.Unmarshal(sent, &got))
	var text strings.Builder
	got.Print(&text)
	require.Contains(t, text.String(), `"m\xfcller"`)
}
