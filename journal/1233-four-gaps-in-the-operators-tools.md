# Four gaps in the operator's tools

The tester of the servers' fixes found the first. The tester of the operator's tools read the others, and their tests proved them.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With an old `nodes.toml`, all was well while a whole group was dead | [1107](1107-an-old-list-of-nodes.md) compared only relays | A leader's status lists its towers, and one that the list lacks is a problem | `a_list_of_nodes_that_lacks_a_serving_relay` |
| After `deploy fetch`, the discarded plan's units stayed, for `apply` to install | Only the nodes of the new plan were looked at | Writing a host's folder removes other nodes' units and configs | `the_hosts_refuse_a_folder_that_lacks` |
| `add-relay` halved a quota that was 60% used | By default an only relay may use all of a tower, and one of two half | It refuses if over 80% of the smaller quota is used at a tower that answers | `no_relay_is_added_whose_share` |
| The steps for a dead host started an empty chain | It looked like a first start | `apply`, `start` and `restart` refuse while another node has seen a block | `a_chain_that_has_lost_its_disk` |

**Costs.** A field in the admin interface's JSON. Those commands ask the nodes once more, which takes 5 s if one hangs.

**Left.** With every node down, or if systemd starts it, nothing stops an empty chain.

**Not fixed.** By reading, a full listener takes the newest seat of the address that has most, even a payee's in mid-claim, and refuses its redial. The listener knows nothing of claims. The known issues have it.
