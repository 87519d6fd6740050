# Tallyfern's alert rules. "page" means that money is at risk or payments have stopped.
# Targets carry the labels role and node, and relay or group with its size in members.
groups:
  - name: tallyfern
    rules:
      - alert: NodeDown
        expr: up{job="tallyfern"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.host }} does not answer."
          action: Read its log, and start or replace it.

      - alert: ChainStalled
        expr: >
          max(changes(tallyfern_height{role="chain"}[1m])) == 0
          or max(up{job="tallyfern", role="chain"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The chain makes no blocks, so no payment or penalty goes through.
          action: Start the chain, or check its disk.

      - alert: ChainWithoutSlack
        expr: >
          sum(tallyfern_replica_ready{members="3", role="chain"}) < 3
          or sum(tallyfern_replica_ready{members="4", role="chain"}) < 4
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The chain stops if one more replica fails or restarts.
          action: Restart none of its other replicas. Bring the missing one back, or replace it.

      # A scrape can be 10 s, or 5 blocks, older than the chain's.
      - alert: ChainLag
        expr: >
          scalar(max(tallyfern_height{role="chain"})) - tallyfern_height{role!="chain"} > 15
          or tallyfern_chain_fresh == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is behind the chain, and can miss a deadline or a breach."
          action: Check its route to the chain, its load and its disk.

      - alert: RelayWithoutLeader
        expr: >
          count by (relay) (up{job="tallyfern", role="relay"})
          unless on (relay) tallyfern_replica_leader == 1
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} does not serve."
          action: Bring all of its replicas up. Replace one that is gone with an empty one.

      - alert: RelayNotServing
        expr: max by (relay, cause) (tallyfern_relay_outage{cause!="old disks"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} has a leader that cannot serve: {{ $labels.cause }}."
          action: Check that the chain and the towers run, and its replicas' routes to them.

      # Whatever fails /health, should no other rule know of it.
      - alert: NodeUnhealthy
        expr: tallyfern_healthy == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot do its job."
          action: Run `tallyfern status`, which names the cause.

      - alert: RelayWithOldDisks
        expr: max by (relay) (tallyfern_old_disks) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} has lost its latest records, and serves nobody."
          action: Put its latest disks back. If they are gone, run `tallyfern deploy abandon`.

      - alert: SummonsUnanswered
        expr: min by (relay) (tallyfern_summons_blocks_left)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A phone has summoned {{ $labels.relay }}, and can take its whole channel in {{ $value }} blocks."
          action: Bring back the relay's quorum, its latest disks or its link to the chain. It then closes the channel.

      - alert: RelayWithoutSlack
        expr: >
          sum by (relay) (tallyfern_replica_ready{members="3", role!="chain"}) < 3
          or max by (relay) (tallyfern_replicas_in_step{members="3"}) < 3
          or sum by (relay) (tallyfern_replica_ready{members="4", role!="chain"}) < 4
          or max by (relay) (tallyfern_replicas_in_step{members="4"}) < 4
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} stops if one more replica fails or restarts."
          action: Restart none of its other replicas. Bring the missing one back, or replace it.

      - record: group:tallyfern_tower_acknowledging:sum
        expr: >
          sum by (group, members) (tallyfern_tower_acknowledging)
          or 0 * count by (group, members) (up{job="tallyfern", role="tower"})

      # Phones need two towers, or three if the group has witnesses.
      - record: group:tallyfern_tower_slack
        expr: >
          group:tallyfern_tower_acknowledging:sum - 2
          - (max by (group, members) (tallyfern_tower_witnessed) or 0 * group:tallyfern_tower_acknowledging:sum)

      - alert: TowerGroupWithoutSlack
        expr: group:tallyfern_tower_slack{members!~"1|2"} < 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} has a slack of {{ $value }} towers. Below 0, it serves no phone."
          action: Restart none of its other towers. Bring the missing one back, or replace it.

      - alert: TowersUnreachable
        expr: >
          tallyfern_group_unreached == 1
          unless on (group) group:tallyfern_tower_slack{members!="1"} < 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} reaches too few towers of {{ $labels.group }}."
          action: Check the network between its replicas and those towers.

      - alert: TowersApart
        expr: >
          tallyfern_tower_mates_unreached > 0
          unless on (group) up{job="tallyfern", role="tower"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has no link to {{ $value }} of its group's towers, though all run."
          action: Let the towers of that group reach each other's public ports. Until then they may open no claim record.

      - alert: TowerGroupEmptied
        expr: tallyfern_group_emptied == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} has found that all the towers of {{ $labels.group }} have lost their disks."
          action: Old states of its channels are unguarded. Put back any old disk or backup of one tower. Restart the leader to clear this.

      - alert: LockNearDeadline
        expr: tallyfern_lock_blocks_left < 300
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A payment that {{ $labels.relay }} has forwarded is undecided {{ $value }} blocks before its expiry."
          action: Bring the payee's relay, and the link to it, back before the trunk has to close.

      # Not increase(): after an outage, a new leader's first sample already has the refund.
      - alert: RefundInDoubt
        expr: >
          tallyfern_payments_refunded_in_doubt_total > 0
          unless tallyfern_payments_refunded_in_doubt_total == tallyfern_payments_refunded_in_doubt_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.relay }} has refunded a payment that the payee may have too."
          action: Find the outage that outlasted the lock. The payee's wallet hands the money back.

      - alert: PeerUnreachable
        expr: tallyfern_peer_linked == 0 and tallyfern_trunk_owed > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} holds payments for {{ $labels.peer }}, and it has no link or does not answer."
          action: Check that relay, and the network between the two.

      - alert: LiquidityLow
        expr: tallyfern_short_of_funds == 1 unless on (node) tallyfern_winding_down == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} is short of funds, and may refuse payments and channels."
          action: Send it money.

      - alert: LossBoundReached
        expr: tallyfern_past_loss_bound == 1
        labels: {severity: page}
        annotations:
          summary: "Closes and splices have cost {{ $labels.relay }} too much today, and it takes no new phones."
          action: If its phones are honest, raise max_daily_loss. Otherwise wait, as each loss counts for a day.

      - alert: RelayFeeFundsLow
        expr: tallyfern_own_funds < 2 * tallyfern_fee_reserve
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.relay }} is nearly down to what it keeps for the fees of closes."
          action: Send it money.

      - alert: TowerFeeFundsLow
        expr: tallyfern_tower_fee_coins < 16 or tallyfern_tower_fee_funds < 1000000
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has too few coins to raise its penalties' fees."
          action: Send it coins. Each serves one transaction a block.

      - alert: TowerQuotaFilling
        expr: >
          tallyfern_tower_record_bytes / tallyfern_tower_quota_bytes > 0.8
          or tallyfern_tower_fullest_relay_bytes / tallyfern_tower_relay_quota_bytes > 0.8
          or tallyfern_tower_diary_quota_percent / 100 > 0.8
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has used {{ $value | humanizePercentage }} of a quota."
          action: Give it a larger disk. The other towers of its group hold the same records.

      - alert: ReplicaDamaged
        expr: tallyfern_replica_damaged == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has a damaged store, and has not been able to replace it yet."
          action: Make sure that all other replicas are up and sound, and restart neither.

      - alert: StoreSetAside
        expr: tallyfern_damaged_stores > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has set a damaged store aside."
          action: Check its disk. Once it is well, delete damaged-N or salvaged-N in its data folder.

      - alert: DiskFilling
        expr: >
          tallyfern_disk_free_bytes / tallyfern_disk_size_bytes < 0.1
          or (
            predict_linear(tallyfern_disk_free_bytes[6h], 3 * 86400) < 0
            and tallyfern_disk_free_bytes / tallyfern_disk_size_bytes < 0.4
            and tallyfern_uptime_seconds > 6 * 3600
          )
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} on {{ $labels.host }} is nearly full, or will be in three days."
          action: Free some space, or enlarge the disk.

      - alert: Breach
        expr: >
          max by (group) (sum by (group, node) (tallyfern_breaches{role="tower"})) > 0
          or max by (relay) (tallyfern_own_breaches) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }}{{ $labels.relay }} has seen a relay publish an old state."
          action: An honest relay never does that, so take its keys to be stolen, and drain it.

      - alert: PenaltyNearDeadline
        expr: tallyfern_tower_case_blocks_left < 300
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A penalty or claim of {{ $labels.node }} has {{ $value }} blocks left to confirm."
          action: Send the towers of its group coins, and check their route to the chain.

      - alert: PenaltyMissed
        expr: tallyfern_breaches{outcome="missed"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has seen a cheat keep money."
          action: Its /status names the channel. Find out why nobody acted within the window.

      - alert: WakeToPaidSlow
        expr: histogram_quantile(0.99, sum by (relay, le) (rate(tallyfern_wake_to_paid_seconds_bucket[5m]))) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Phones of {{ $labels.relay }} wait over 10 s for their payments."
          action: Check its load, its funds, and its links to towers and relays.
