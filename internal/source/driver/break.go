package driver

import "context"

type breakKey struct{}

// AsBreak tells Release that it is on the operator's word. A snapshot that is out of sight then counts as gone.
func AsBreak(ctx context.Context) context.Context { return context.WithValue(ctx, breakKey{}, true) }

// IsBreak reports whether ctx is from AsBreak.
func IsBreak(ctx context.Context) bool { return ctx.Value(breakKey{}) != nil }
