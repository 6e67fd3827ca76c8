package wire

// MaxStores is how many stores a source serves, and so how many a site enrols.
const MaxStores = 256

// MaxMirrors bounds the site's record, which every reader is sent.
const MaxMirrors = 256
