# Phones in processes of their own

## Problem

One process may open 20,000 files, and the full-size run has about 100,000 phones awake. A power cut can be
tested only with nodes on other machines, which the run can neither start nor reach by their files.

## Options

| option | verdict |
| --- | --- |
| Independent fleets that share only a start time | Not built. The drain must ask all phones what is unfinished before each move of the chain, and a breach takes the lowest phone numbers of all. |
| The run reads the script and streams every event | Not built. The least code, but each event's timing would then depend on one reader and the network. |
| Each fleet process reads the script itself; the run sends only the phases, the height and its questions | Chosen |
| Phones inside the run for small scripts, and processes for large ones | Not built. Two paths, of which tests would mostly cover the wrong one. A local run always starts at least one process. |

## Decisions

- Fleet processes dial the run and listen nowhere. No message starts, stops or touches a node, so a person (or
  whatever manages the machines) stages faults and notes them. A script with faults of nodes is refused for
  several machines, rather than played with those events left out.
- The start travels as "in so many milliseconds", so clocks need not agree. The error is one network delay.
- Old states stay in the process that has the phone, which is also their thief. Only signed commitments travel.
- The histories' shares come to the run over the same link at the end, and the audit reads the blocks from the
  running chain. So nothing has to be copied by hand, and the chain's machine can lose power like any other.
- A fault is dated through a file of (wall time, run time, height), so a line can be added late with the right height.

## Measured

60,000 phones, 8 relays, a storm of 30,000 and a killed machine, on one 32-core machine that was shared with other
work (load average above 40): 24,037 phones awake at the peak, 7 fleet processes, 44,069 payments, clean audit,
105 s in all. Events fired up to 656 ms late on that machine, so the run's waits say nothing about the product.

Four files for each awake phone is a worst case by reasoning (three replicas dialled at once, and a tower), and was
not measured. 2 million phones were not run.
