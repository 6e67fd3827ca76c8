package pb

// Protocol is the version in the name of every call, and no other is served. A server drops the fields that it
// doesn't know, so it must never take a call of another version. TestTheProtocolIsAsRecorded guards this one.
const Protocol = "v4"
