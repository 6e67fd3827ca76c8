package wire

import (
	"context"
	"fmt"
	"os"
	"strings"

	"google.golang.org/grpc/metadata"
)

const askerKey = "farsnap-asker-bin"

// SayWhoAsks has the calls of an operator's command carry who ran it, for the daemon's
// log. It proves nothing: only the certificate is checked.
func SayWhoAsks(ctx context.Context) context.Context {
	host, _ := os.Hostname()
	who := fmt.Sprintf("uid %d on %s", os.Getuid(), host)
	if user := os.Getenv("SUDO_USER"); user != "" {
		who += ", by sudo from " + user
	}
	return metadata.AppendToOutgoingContext(ctx, askerKey, who)
}

// Asker returns what SayWhoAsks said of a call, if anything.
func Asker(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, askerKey), " ")
}
