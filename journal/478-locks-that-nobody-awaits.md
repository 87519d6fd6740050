# A host signs few of a guest's locks that no payee waits for

Bug: relay-2 6, in part

**How it showed.** A guest wished for 2,048 locks of 1 with nothing behind them, and published the host's proposal. The host lost 504,232.

**Cause.** The host signs any lock that a guest wishes for, and its reserve pays for every lock.

**Fix.** An update takes at most 64 locks of the guest that have no letter, or whose payee is not connected. The others wait for the next update, which returns those.
They cannot be dropped: an honest guest closes the trunk if its lock never comes.

**Test.** `a_guest_cannot_spend_its_hosts_reserve_on_made_up_locks`.

**Cost.** Locks for payees that have just left go back 64 to an update.

**Left.** A guest that makes up letters too, for a phone of its own at the host, costs it as much as before:
`a_guest_cannot_spend_its_hosts_reserve_on_locks_for_made_up_letters` is an expected failure. The cure is that a lock's offerer pays for it, in a new kind of trunk.
Refusing trunks after a dear close was not tried, as honest closes in an outage can be dear too.
