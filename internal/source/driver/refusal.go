package driver

// RefusalError is an ErrNothingNew which says that the site has something new, and why it can't be adopted.
type RefusalError struct{ Problem }

func (r *RefusalError) Error() string { return r.What + "; " + r.Remedy }

func (r *RefusalError) Unwrap() error { return ErrNothingNew }
