# Signing beside the logic

A large turn used to stop twice for a pool of threads: to verify all steps before it, and to sign all proposals after it. Drafts, and signatures that had waited for a reveal, never went to the pool.

Now each is a job that starts as soon as its input is known, on a shared copy of the channel. The logic goes on, and takes the result when it gets there.
If no thread has begun a job by then, the logic does it itself. So it waits for one job at most, and never for the pool's line. A channel that changes while a job has it is copied, and a result for a channel that has moved is thrown away, as before.

A draft is now sent at the turn's end. What a session used to say after its draft, such as further outcomes, still follows it, so that nothing holds a draft up on a slow link.

Only a turn with 128 inputs, or one that has begun 32 proposals and drafts, shares its work. The prototype that always did so cost 5 to 8% more CPU.

With one relay offered 1,500 payments a second, curves fell to about 3% of the deciding thread's time. In the storm on 0.8.0 they were 35% of it.

**Not built.** Signing after the commit has begun would need frames with holes in them. Decoding twice is 1% of that thread, so inputs are still bytes.
