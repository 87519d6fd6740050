# One handshake for a whole replica group

**Problem.** Wake-to-paid time is mostly round trips, and a phone does not know which of its relay's three
replicas leads. One of them may be dead or hung.

| option | cost |
| --- | --- |
| Try the addresses in turn | Two round trips for each follower, and a whole timeout for a hung one. Not built. |
| A follower redirects | Two more round trips, and no help against a hung replica. Not built. |
| Three handshakes at once | Three times the X25519 work for message 1. Not built. |
| **One message 1 to all three** | Two more TCP connections. Chosen. |

The replicas share a key, so one message 1 suits them all. snow restores its state after a bad message 2,
so a forged answer does not spoil the real one (tested).

A plain race has a gap: the leader hangs, both followers refuse, and the dial waits out its timeout (15 s for a
phone) although a new leader exists. So refusing addresses are asked again every 250 ms while any other is silent.
With that line removed, its test hangs.

snow runs on a resolver of ours over aws-lc-rs, which an earlier measurement put at 95 µs a side against 195 for
snow's own. The resolver holds the static key, so its public half is never derived again. The tests' raw peer
uses snow's own primitives, which checks that the two agree.

## Figures

`cargo run --release -p tallyfern-net --example link_speed`: loopback, one thread for each end, a shared 32-vCPU
EPYC VM at load 7. All three runs. CPU includes the kernel's.

| | per second | dialler CPU, µs | listener CPU, µs |
| --- | --- | --- | --- |
| Dial, answer, close | 6,477; 6,346; 4,890 | 154; 155; 180 | 146; 149; 174 |
| The same with two followers (their CPU not counted) | 4,544; 4,539; 4,090 | 218; 218; 230 | 161; 161; 179 |
| Echo of 200 B, one at a time | 14,441; 14,192; 13,040 | 26; 28; 29 | 27; 26; 31 |
| Echo of 200 B, 1,000 in flight | 1.49M; 1.19M; 1.43M | 0.63; 0.69; 0.64 | 0.58; 0.65; 0.63 |
| Echo of 250 kB, 8 in flight | 1,274; 1,402; 1,192 | 604; 548; 655 | 614; 636; 644 |

A lone frame costs about forty times a batched one: system calls and wake-ups, not the cipher. That is why
frames form a stream that is cut into records only when it is written. An idle connection takes 4.1–4.2 kB of
user memory at each end (5,000 measured), so about 62 MB for 15,000.

Not done: TCP Fast Open, and a hello larger than one Noise message, which would need another round trip.
