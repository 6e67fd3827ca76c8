package lease

var BehindAt = behind
