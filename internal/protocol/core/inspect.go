package core

// Ping is exported for the simulator's rule checks.
type Ping = ping
