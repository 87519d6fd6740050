# promtool test rules crates/admin/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: nothing fires for a restart, a late claim or a usual lag
    interval: 10s
    input_series:
      - {series: 'up{job="tallyfern", role="relay", relay="r", node="a"}', values: 1 0 0 1x30}
      - {series: 'tallyfern_replica_leader{relay="r"}', values: 1 0 1x30}
      - {series: 'tallyfern_replica_ready{relay="r", members="3", node="a"}', values: 1 0 0 1x30}
      - {series: 'tallyfern_replica_ready{relay="r", members="3", node="b"}', values: 1x33}
      - {series: 'tallyfern_replica_ready{relay="r", members="3", node="c"}', values: 1x33}
      - {series: 'tallyfern_height{role="chain"}', values: 9+5x33}
      - {series: 'tallyfern_height{role="relay"}', values: 3+5x33}
      - {series: 'tallyfern_lock_blocks_left', values: 40 stale}
      - {series: 'tallyfern_payments_refunded_in_doubt_total', values: 0x33}
      - {series: 'tallyfern_own_breaches', values: 0x33}
      - {series: 'tallyfern_old_disks{relay="r"}', values: 0x33}
      - {series: 'tallyfern_short_of_funds{node="a"}', values: 1x33}
      - {series: 'tallyfern_winding_down{node="a"}', values: 1x33}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []

  - name: a stalled chain, and nodes behind it
    interval: 10s
    input_series:
      - {series: 'tallyfern_height{role="chain"}', values: 100x20}
      - {series: 'tallyfern_height{role="relay"}', values: 80x20}
      - {series: 'tallyfern_chain_fresh{role="tower"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="ChainLag"}', value: 2}
          - {labels: '{alertname="ChainStalled"}', value: 1}

  - name: one of the chain's replicas is down, and a relay is behind the others
    interval: 10s
    input_series:
      - {series: 'tallyfern_height{role="chain", node="a"}', values: 100+5x20}
      - {series: 'tallyfern_height{role="chain", node="b"}', values: 100+5x20}
      - {series: 'tallyfern_replica_ready{role="chain", members="3", node="a"}', values: 1x20}
      - {series: 'tallyfern_replica_ready{role="chain", members="3", node="b"}', values: 1x20}
      - {series: 'tallyfern_height{role="relay"}', values: 80x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="ChainLag"}', value: 1}
          - {labels: '{alertname="ChainWithoutSlack"}', value: 1}

  - name: a relay whose disks were put back from a backup
    interval: 10s
    input_series:
      - {series: 'tallyfern_old_disks{relay="r", node="a"}', values: 0 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 20s
        exp_samples:
          - {labels: '{alertname="RelayWithOldDisks"}', value: 1}

  - name: a summons that is answered, and one that is not
    interval: 10s
    input_series:
      - {series: 'tallyfern_summons_blocks_left{relay="r", node="a"}', values: 64800 stale}
      - {series: 'tallyfern_summons_blocks_left{relay="s", node="b"}', values: 64800-5x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 80s
        exp_samples:
          - {labels: '{alertname="SummonsUnanswered"}', value: 1}

  - name: a store that was replaced at once, and one that waits
    interval: 10s
    input_series:
      - {series: 'tallyfern_replica_damaged{node="a"}', values: 0x10 1 0x10}
      - {series: 'tallyfern_damaged_stores{node="a"}', values: 0x10 1x11}
      - {series: 'tallyfern_replica_damaged{node="b"}', values: 1x22}
      - {series: 'tallyfern_damaged_stores{node="b"}', values: 0x22}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="ReplicaDamaged"}', value: 1}
          - {labels: '{alertname="StoreSetAside"}', value: 1}

  - name: a relay with one replica down
    interval: 10s
    input_series:
      - {series: 'up{job="tallyfern", role="relay", relay="r"}', values: 0x20}
      - {series: 'tallyfern_replica_leader{relay="r"}', values: 1x20}
      - {series: 'tallyfern_replica_ready{relay="r", members="3", node="a"}', values: 1x20}
      - {series: 'tallyfern_replica_ready{relay="r", members="3", node="b"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="RelayWithoutSlack"}', value: 1}

  - name: a relay and a group that have no series but up
    interval: 10s
    input_series:
      - {series: 'up{job="tallyfern", role="relay", relay="r"}', values: 0x20}
      - {series: 'up{job="tallyfern", role="tower", group="g", members="3"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NodeDown"}', value: 2}
          - {labels: '{alertname="RelayWithoutLeader"}', value: 1}
          - {labels: '{alertname="TowerGroupWithoutSlack"}', value: 1}

  - name: one tower of four is full, and another has no link to a mate
    interval: 10s
    input_series:
      - {series: 'tallyfern_tower_acknowledging{group="g", members="4", node="a"}', values: 0x20}
      - {series: 'tallyfern_tower_acknowledging{group="g", members="4", node="b"}', values: 1x20}
      - {series: 'tallyfern_tower_acknowledging{group="g", members="4", node="c"}', values: 1x20}
      - {series: 'tallyfern_tower_acknowledging{group="g", members="4", node="d"}', values: 1x20}
      - {series: 'tallyfern_tower_witnessed{group="g", members="4", node="b"}', values: 1x20}
      - {series: 'tallyfern_tower_mates_unreached{group="g", members="4", node="b"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TowerGroupWithoutSlack"}', value: 1}
          - {labels: '{alertname="TowersApart"}', value: 1}

  - name: a stuck lock, and a refund in a leader's first sample
    interval: 10s
    input_series:
      - {series: 'tallyfern_lock_blocks_left', values: 250-5x20}
      - {series: 'tallyfern_payments_refunded_in_doubt_total', values: 1x20}
      - {series: 'tallyfern_peer_linked{peer="p"}', values: 0x20}
      - {series: 'tallyfern_trunk_owed{peer="p"}', values: 7x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="LockNearDeadline"}', value: 1}
          - {labels: '{alertname="PeerUnreachable"}', value: 1}
          - {labels: '{alertname="RefundInDoubt"}', value: 1}

  - name: a refund in doubt stops firing after an hour
    interval: 10s
    input_series:
      - {series: 'tallyfern_payments_refunded_in_doubt_total', values: 1x400}
    promql_expr_test:
      - expr: *firing
        eval_time: 62m
        exp_samples: []

  - name: a relay that strangers drain
    interval: 10s
    input_series:
      - {series: 'tallyfern_past_loss_bound{relay="r"}', values: 0 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 20s
        exp_samples:
          - {labels: '{alertname="LossBoundReached"}', value: 1}

  - name: low funds
    interval: 10s
    input_series:
      - {series: 'tallyfern_short_of_funds', values: 1x20}
      - {series: 'tallyfern_own_funds', values: 500000x20}
      - {series: 'tallyfern_fee_reserve', values: 300000x20}
      - {series: 'tallyfern_tower_fee_coins', values: 3x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="LiquidityLow"}', value: 1}
          - {labels: '{alertname="RelayFeeFundsLow"}', value: 1}
          - {labels: '{alertname="TowerFeeFundsLow"}', value: 1}

  - name: a quota nearly used, and a disk that has three days left
    interval: 10s
    input_series:
      - {series: 'tallyfern_tower_fullest_relay_bytes', values: 81x20}
      - {series: 'tallyfern_tower_relay_quota_bytes', values: 100x20}
      - {series: 'tallyfern_disk_free_bytes', values: 300000-20x20}
      - {series: 'tallyfern_disk_size_bytes', values: 1000000x20}
      - {series: 'tallyfern_uptime_seconds', values: 30000x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="DiskFilling"}', value: 1}
          - {labels: '{alertname="TowerQuotaFilling"}', value: 1}

  - name: a breach that goes badly
    interval: 10s
    input_series:
      - {series: 'tallyfern_breaches{role="tower", group="g", outcome="missed"}', values: 1x20}
      - {series: 'tallyfern_tower_case_blocks_left', values: 100x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="Breach"}', value: 1}
          - {labels: '{alertname="PenaltyMissed"}', value: 1}
          - {labels: '{alertname="PenaltyNearDeadline"}', value: 1}

  - name: slow wakes
    interval: 10s
    input_series:
      - {series: 'tallyfern_wake_to_paid_seconds_bucket{relay="r", le="10.0"}', values: 0+90x50}
      - {series: 'tallyfern_wake_to_paid_seconds_bucket{relay="r", le="30.0"}', values: 0+100x50}
      - {series: 'tallyfern_wake_to_paid_seconds_bucket{relay="r", le="+Inf"}', values: 0+100x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="WakeToPaidSlow"}', value: 1}

  - name: leaders that cannot serve, and groups that run but are not reached
    interval: 10s
    input_series:
      - {series: 'tallyfern_relay_outage{relay="r", cause="no towers"}', values: 1x40}
      - {series: 'tallyfern_relay_outage{relay="s", cause="no witness"}', values: 1x40}
      - {series: 'tallyfern_relay_outage{relay="t", cause="no chain"}', values: 1x40}
      - {series: 'tallyfern_healthy{node="a"}', values: 0x40}
      - {series: 'tallyfern_group_unreached{relay="r", group="sound"}', values: 1x40}
      - {series: 'tallyfern_group_unreached{relay="r", group="dead"}', values: 1x40}
      - {series: 'tallyfern_tower_acknowledging{group="sound", members="3"}', values: 3x40}
      - {series: 'tallyfern_tower_acknowledging{group="dead", members="3"}', values: 1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="NodeUnhealthy"}', value: 1}
          - {labels: '{alertname="RelayNotServing"}', value: 3}
          - {labels: '{alertname="TowerGroupWithoutSlack"}', value: 1}
          - {labels: '{alertname="TowersUnreachable"}', value: 1}

  - name: a group that has lost its records
    interval: 10s
    input_series:
      - {series: 'tallyfern_group_emptied{relay="r", group="g"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TowerGroupEmptied"}', value: 1}
