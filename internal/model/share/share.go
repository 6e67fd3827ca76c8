// Package share divides room among users.
package share

// Of returns how much one user may take of what the other users have left. So there is always room for the next.
func Of(left int64) int64 { return left * 3 / 4 }
