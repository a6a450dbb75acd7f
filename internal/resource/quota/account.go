package quota

import "ledgerline/internal/base/pgerr"

// Account opens an account. It may use its allowance without asking the quota,
// so that a small user neither touches the shared counter nor fails because of
// large ones. The allowance is also the step in which it asks for more.
// The account of a nil Quota has no limit.
func (q *Quota) Account(allowance int) Account { return Account{quota: q, allowance: allowance} }

// An Account is one user's part of a Quota. It serves one goroutine at a time.
// The zero Account has no limit.
type Account struct {
	quota                    *Quota
	allowance, used, granted int
}

// Used returns the bytes that are charged to the account.
func (a *Account) Used() int { return a.used }

// TryGrow charges bytes, which may be negative, and reports whether the quota allowed it.
func (a *Account) TryGrow(bytes int) bool {
	if lack := a.used + bytes - a.granted - a.allowance; lack > 0 && a.quota != nil {
		if !a.take(lack + a.allowance) {
			return false
		}
	}
	a.used += bytes
	return true
}

// Cover makes sure that at least so many of the account's bytes are taken from the quota, even if
// the allowance would cover them, and reports whether they were free. They stay taken until the
// next Shrink.
func (a *Account) Cover(bytes int) bool {
	return bytes <= a.granted || a.quota == nil || a.take(bytes-a.granted)
}

func (a *Account) take(bytes int) bool {
	taken := a.quota.TryAcquire(int64(bytes))
	if taken {
		a.granted += bytes
	}
	return taken
}

// Grow charges bytes, or fails with 53200. The error says what they were for.
func (a *Account) Grow(bytes int, what string) error {
	if a.TryGrow(bytes) {
		return nil
	}
	return a.Exhausted(what)
}

// Exhausted returns the error for a charge that TryGrow has refused.
func (a *Account) Exhausted(what string) error {
	return pgerr.New(pgerr.OutOfMemory, "out of memory for %s", what).
		WithDetail("The statements of this node may use %d MB together.", a.quota.limit>>20).
		WithHint("Narrow the query, or start the node with a larger --memory.")
}

// Shrink gives bytes back.
func (a *Account) Shrink(bytes int) {
	a.used -= bytes
	if spare := a.granted - a.used; spare > 0 {
		a.quota.Release(int64(spare))
		a.granted -= spare
	}
}

// Close gives everything back. The account can be used again.
func (a *Account) Close() { a.Shrink(a.used) }
