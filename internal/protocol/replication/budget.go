package replication

// The costs of background work, relative to visiting one key in the index.
const (
	mutationCost  = 16
	lookupCost    = 4
	bytesPerUnit  = 64
	partitionCost = 2
)

// workBudget paces a background activity, so that it leaves the Voter's lock
// and the CPU to writes. A step may overdraw it; later ticks repay the debt.
type workBudget int

func (b *workBudget) refill(workPerTick int) {
	*b = min(*b+workBudget(workPerTick), workBudget(workPerTick))
}

func (b *workBudget) spend(cost int) { *b -= workBudget(cost) }

func (b *workBudget) isExhausted() bool { return *b <= 0 }
