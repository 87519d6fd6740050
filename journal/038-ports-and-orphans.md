# Ports that stay free, and nodes that never outlive a run

## Problem

A killed node must get its port back seconds later, while the fleet opens thousands of client sockets a
second and other clusters start on the same machine. And a run that is killed with SIGKILL must not leave up to
181 processes behind, some of them stopped.

## Ports

| option | verdict |
| --- | --- |
| Ask for port 0, close it, hand the number to the node | The kernel may give it to any client socket while the node is dead. Not tried. |
| Pick below the ephemeral range, with lock files between clusters | The first plan. It needs a shared lock folder, and guesses at ports that other programs may own. Not tried. |
| Ask for port 0 and keep the socket bound, never listening | Chosen. |

Linux lets a second `SO_REUSEADDR` socket bind and listen beside one that is only bound, refuses connections
while nobody listens, and does not pick such a port for anyone else. A test checks that 50,000 further requests
for a free port never return the reserved one. The cost is one open file a port.

What is left: between two runs of `up` nothing holds the ports, so a client socket can have one for a moment.
The error names the address.

## Orphans

`PR_SET_PDEATHSIG` has to be set between fork and exec, which is `unsafe` in Rust, or by the node itself, which
would be a switch in a server for the lab's sake. Instead a one-line `sh` leads the nodes' process group, reads
a pipe from the parent, and kills its own group when the pipe closes. It ignores SIGHUP, which the kernel sends
first to an orphaned group with a stopped member.

## Partitions

Servers have no switches, so a node gets a directory of its own that points at proxies. One proxy for every
ordered pair would be over 20,000 listeners at full size, so only pairs that the script's events name get one.
The price is that those links cross the `run` process for the whole run, faults or not.
