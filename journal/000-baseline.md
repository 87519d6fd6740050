# The baseline

Commit `592f786` is the baseline: the first with the whole payment path, the demo, the lab and a
passing CI. Later versions are measured against it. `b1fd872` already played the script below with a
clean audit, and a run that killed every process at 30 s, but it had no README or demo.

```sh
tallyfern generate --phones 10000 --relays 4 --towers 6 --rate 400 --seconds 60 --rtt-ms 300 > s.jsonl
tallyfern run s.jsonl --out s
```

## Its report

The first of three runs, on a 32-core AMD EPYC virtual machine that ran nothing else.

```json
{"payments": 39866, "delivered": 39533, "refunded": 332, "rejected": 1, "missed": 0,
 "force_closes": 0, "violations": 0, "delivered_per_s": 385.6, "delivered_in_drain": 16393,
 "wake_to_paid_ms": {"count": 23140, "p50": 1572, "p99": 1604, "p999": 1860, "max": 1873},
 "pay_to_saved_ms": {"count": 23404, "p50": 966, "p99": 1579, "p999": 1587, "max": 1593},
 "cpu_s": {"relay": 93.38, "tower": 25.99, "chain": 0.08, "phones": 57.38},
 "peak_rss_mb": {"relay": 802, "tower": 186, "chain": 89, "phones": 140},
 "tower_updates": 194814, "tower_disk_bytes": 73568256, "phone_bytes": 78933914,
 "script_lag_ms": {"p50": 0.12, "p99": 0.78, "p999": 2.05, "max": 6.61}}
```

## Against the version with splices

The two commits ran in turn, three times each. All six audits were clean.

| | `592f786` | `fab9fab` |
| --- | --- | --- |
| Wake-to-paid p99, ms | 1,604; 1,611; 1,613 | 1,608; 1,606; 1,620 |
| Wake-to-paid, longest, ms | 1,873; 1,874; 1,874 | 1,864; 1,853; 1,864 |
| Pay-to-saved p99, ms | 1,579; 1,583; 1,583 | 1,579; 1,580; 1,580 |
| Relays' and towers' CPU, s | 119; 125; 132 | 125; 126; 121 |
| Phones' bytes, MB | 78.9; 78.7; 78.7 | 80.9; 79.9; 79.7 |

## What it says about the next work

- The slowest 0.1% of payments take six round trips and about 60 ms. The likely cause, not confirmed,
  is a payment that reaches an awake payee just as a four-message update begins.
- Pay-to-saved takes five round trips at p99, against a target of four. A phone's guess at the next
  update fails whenever it also has letters, or an update is under way.
- Servers spend 5.2 to 5.7 ms on a payment at this rate, where nearly every Raft round carries one
  message. On the shared machine the same script cost 3.9 ms, and one run at 560 payments a second
  on each of two relays cost 1.2 ms. No profile has been taken.
