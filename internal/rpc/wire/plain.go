package wire

import "regexp"

var rpcNoise = regexp.MustCompile(`rpc error: code = \w+ desc = |connection error: desc = |transport: (Error while dialing: )?`)

// Plain takes gRPC's prefixes out of a message, wherever wrapping has left them.
func Plain(message string) string { return rpcNoise.ReplaceAllString(message, "") }
