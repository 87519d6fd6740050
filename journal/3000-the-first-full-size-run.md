# The first full-size run of 0.7.0

**The question.** With leaders spread and admission control in place, does the full headline still collapse on 12 servers of 8 cores,
in three sites 20 ms apart, when one site is lost in the storm? If so, what gives way first?

One machine cannot answer it. `scenario headline --scale 0.5` does not finish on 32 cores, as the storm's peak needs 50 to 60 with its phones,
and smaller runs have neither the mesh of 40 relays nor the busiest merchants. The target names the 12 servers. The phones need 12 machines
of 6 cores, and the audit one more.

`remote plan` knew nothing of sites: of 40 relays on 12 hosts, several had two replicas in one. Hosts now go round the world's sites.
