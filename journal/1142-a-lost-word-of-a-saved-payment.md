# A lost word of a saved payment

Found by a tester of the core.

**How it showed.** A phone paid and claimed in one update, and lost coverage just after its reveal. Its payment stayed *queued* for the whole next session, though its payee could collect it.

**Cause.** `Saved(N)` was lost, and the relay had signed N+1. The next greeting had that step before the welcome, so the phone revoked N. The welcome's N then named no live state.

**Fix.** A relay signs an update only once it has stored the last. So the end of any update saves the holds that it carries over, whatever was said.

**The other acknowledgements,** by reading: only `Saved` names a state. The rest name a payment or a move.

**Test.** `is_shown_as_saved_in_the_wake_after_any_cut`. It costs nothing.
