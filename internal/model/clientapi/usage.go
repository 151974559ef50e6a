package clientapi

// Usage is how much of a bounded queue or resource is in use.
type Usage struct{ Used, Limit int64 }

// NewUsage converts its arguments.
func NewUsage[T int | int64](used, limit T) Usage { return Usage{int64(used), int64(limit)} }
