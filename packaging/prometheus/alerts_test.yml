# Run by: promtool test rules alerts_test.yml. Time starts at zero.
rule_files: [alerts.yml]
tests:
  - name: the alarm comes three days ahead, whatever one relay claims
    interval: 1m
    input_series:
      - { series: 'driftwood_roster_expiry_timestamp_seconds{instance="honest"}', values: 259800+0x20 }
      - { series: 'driftwood_roster_expiry_timestamp_seconds{instance="liar"}', values: 9000000+0x20 }
      - { series: 'driftwood_roster_expiry_timestamp_seconds{instance="burned"}', values: 0+0x20 }
      - { series: 'driftwood_removed{instance="burned"}', values: 1+0x20 }
      - { series: 'driftwood_outside_look_timestamp_seconds', values: 0+60x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: sum by (alertname, alertstate) (ALERTS)
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="DriftwoodRosterExpiresSoon", alertstate="firing"}', value: 1 }

  - name: silence is an alarm
    promql_expr_test:
      - expr: sum by (alertname, alertstate) (ALERTS)
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="DriftwoodNotMonitored", alertstate="firing"}', value: 1 }
          - { labels: '{alertname="DriftwoodNotWatchedFromOutside", alertstate="pending"}', value: 1 }

  - name: each fault raises its own alert, and a well or burned relay none
    interval: 1m
    input_series:
      - { series: 'up{job="driftwood-relay", instance="well"}', values: 1+0x40 }
      - { series: 'driftwood_ready{job="driftwood-relay", instance="well"}', values: 1+0x40 }
      - { series: 'driftwood_roster_expiry_timestamp_seconds{instance="well"}', values: 604800+0x40 }
      - { series: 'driftwood_roster_version{instance="well"}', values: 48+0x40 }
      - { series: 'driftwood_refusals_total{instance="well", reason="gap"}', values: 0+5x40 }
      - { series: 'up{job="driftwood-relay", instance="burned"}', values: 1+0x40 }
      - { series: 'driftwood_removed{job="driftwood-relay", instance="burned"}', values: 1+0x40 }
      - { series: 'driftwood_settled{job="driftwood-relay", instance="burned"}', values: 0+0x40 }
      - { series: 'up{job="driftwood-relay", instance="dead"}', values: 0+0x40 }
      - { series: 'driftwood_outside_look_timestamp_seconds', values: 0+60x40 }
      - { series: 'up{job="driftwood-relay", instance="sick"}', values: 1+0x40 }
      - { series: 'driftwood_ready{job="driftwood-relay", instance="sick"}', values: 0+0x40 }
      - { series: 'driftwood_lacks_records{instance="sick"}', values: 1+0x40 }
      - { series: 'driftwood_lacks_records{instance="well"}', values: 0+0x40 }
      - { series: 'driftwood_fork_alarm{instance="sick"}', values: 1+0x40 }
      - { series: 'driftwood_store_failing{instance="sick"}', values: 1+0x40 }
      - { series: 'driftwood_roster_version{instance="sick"}', values: 47+0x40 }
      - { series: 'driftwood_settled{instance="sick"}', values: 0+0x40 }
      - { series: 'driftwood_disk_room_bytes{instance="sick"}', values: 1000+0x40 }
      - { series: 'driftwood_damage_set_aside_total{instance="sick"}', values: 1+0x40 }
      - { series: 'driftwood_refusals_total{instance="sick", reason="disk_full"}', values: 0+5x40 }
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="DriftwoodRelayDown", instance="dead"}', value: 1 }
          - { labels: '{alertname="DriftwoodRelayDown", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodRosterFork", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodStoreFailing", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodRelayNotDelivering", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodRosterNotSpreading", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodRelayUnsettled", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodDiskLow", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodDamageFound", instance="sick"}', value: 1 }
          - { labels: '{alertname="DriftwoodMailRefused", instance="sick"}', value: 1 }

  - name: alerts name their relay and cell, even a dead one's, and a spare raises none
    interval: 1m
    input_series:
      - { series: 'driftwood_roster_expiry_timestamp_seconds{instance="spare"}', values: 604800+0x40 }
      - { series: 'up{job="driftwood-relay", instance="spare"}', values: 1+0x40 }
      - { series: 'driftwood_relay_info{job="driftwood-relay", instance="spare"}', values: 1+0x40 }
      - { series: 'driftwood_settled{job="driftwood-relay", instance="spare"}', values: 0+0x40 }
      - { series: 'up{job="driftwood-relay", instance="dead"}', values: 1 1 0+0x38 }
      - { series: 'driftwood_relay_info{job="driftwood-relay", instance="dead", relay="c01-a", cell="c01"}', values: 1 1 stale }
      - { series: 'driftwood_relay_info{instance="twin", relay="c02-a", cell="c02"}', values: 1+0x40 }
      - { series: 'driftwood_copied{instance="twin"}', values: 1+0x40 }
      - { series: 'driftwood_store_lost{instance="twin"}', values: 1+0x40 }
      - { series: 'driftwood_unreachable_relays{instance="twin"}', values: 1+0x40 }
      - { series: 'driftwood_outside_look_timestamp_seconds', values: 0+60x40 }
    promql_expr_test:
      - expr: sum by (alertname, relay, cell) (ALERTS)
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="DriftwoodRelayDown", relay="c01-a", cell="c01"}', value: 1 }
          - { labels: '{alertname="DriftwoodRelayCopied", relay="c02-a", cell="c02"}', value: 1 }
          - { labels: '{alertname="DriftwoodStoreLost", relay="c02-a", cell="c02"}', value: 1 }

  - name: a shut public port and a dead mirror are named, though every relay feels well
    interval: 1m
    input_series:
      - { series: 'driftwood_roster_expiry_timestamp_seconds{instance="well"}', values: 604800+0x10 }
      - { series: 'driftwood_relay_info{instance="well", relay="c02-a", cell="c02"}', values: 1+0x10 }
      - { series: 'driftwood_unreachable_relays{instance="well"}', values: 3+0x10 }
      - { series: 'driftwood_outside_look_timestamp_seconds', values: 0+60x10 }
      - { series: 'driftwood_outside_relay_reachable{relay="c01-a", cell="c01"}', values: 0+0x10 }
      - { series: 'driftwood_outside_relay_reachable{relay="c02-a", cell="c02"}', values: 1+0x10 }
      - { series: 'driftwood_outside_mirror_current{url="https://mirror.test/"}', values: 0+0x10 }
      - { series: 'driftwood_outside_roster_unseen', values: 1+0x10 }
      - { series: 'driftwood_outside_relay_uncertified{relay="c02-a", cell="c02"}', values: 1+0x10 }
      - { series: 'driftwood_outside_site_alarm', values: 1+0x10 }
      - { series: 'driftwood_outside_site_unusable', values: 1+0x10 }
      - { series: 'driftwood_outside_roster_dated_ahead', values: 1+0x10 }
    promql_expr_test:
      - expr: sum by (alertname, relay, url) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="DriftwoodRelayUnreachable", relay="c01-a"}', value: 1 }
          - { labels: '{alertname="DriftwoodRelayCutOff", relay="c02-a"}', value: 1 }
          - { labels: '{alertname="DriftwoodMirrorUnusable", url="https://mirror.test/"}', value: 1 }
          - { labels: '{alertname="DriftwoodRosterUnseen"}', value: 1 }
          - { labels: '{alertname="DriftwoodRelayUncertified", relay="c02-a"}', value: 1 }
          - { labels: '{alertname="DriftwoodSiteChanged"}', value: 1 }
          - { labels: '{alertname="DriftwoodRosterDatedAhead"}', value: 1 }

  - name: a blocked bridge, a full gate and a dead one are named
    interval: 1m
    input_series:
      - { series: 'driftwood_gate_bridge_probably_blocked{instance="full", bridge="blocked"}', values: 1+0x20 }
      - { series: 'driftwood_gate_bridge_probably_blocked{instance="full", bridge="busy"}', values: 0+0x20 }
      - { series: 'driftwood_gate_links{instance="full", bridge="blocked"}', values: 2+0x20 }
      - { series: 'driftwood_gate_links{instance="full", bridge="busy"}', values: 79+0x20 }
      - { series: 'driftwood_gate_max_links{instance="full"}', values: 100+0x20 }
      - { series: 'driftwood_gate_max_links{instance="dead"}', values: 100 stale }
      - { series: 'up{instance="dead"}', values: 1 0+0x19 }
      - { series: 'up{instance="no gate"}', values: 0+0x20 }
    promql_expr_test:
      - expr: sum by (alertname, instance, bridge) (ALERTS{alertstate="firing", alertname=~"Driftwood(Gate|Bridge).*"})
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="DriftwoodBridgeProbablyBlocked", instance="full", bridge="blocked"}', value: 1 }
          - { labels: '{alertname="DriftwoodGateFull", instance="full"}', value: 1 }
          - { labels: '{alertname="DriftwoodGateDown", instance="dead"}', value: 1 }

  - name: the last spare is seated, and none follows
    interval: 1m
    input_series:
      - { series: 'driftwood_outside_spares', values: 1+0x70 0+0x70 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname="DriftwoodNoSpare"})
        eval_time: 100m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing", alertname="DriftwoodNoSpare"})
        eval_time: 135m
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: silent links fill a gate, and its only bridge is blocked
    interval: 1m
    input_series:
      - { series: 'driftwood_gate_max_links{instance="full"}', values: 100+0x20 }
      - { series: 'driftwood_gate_open_links{instance="full"}', values: 100+0x20 }
      - { series: 'driftwood_gate_links{instance="full", bridge="alone"}', values: 2+0x20 }
      - { series: 'driftwood_gate_usual_links{instance="full", bridge="alone"}', values: 60+0x20 }
      - { series: 'driftwood_gate_links{instance="other", bridge="busy"}', values: 70+0x20 }
      - { series: 'driftwood_gate_usual_links{instance="other", bridge="busy"}', values: 70+0x20 }
    promql_expr_test:
      - expr: sum by (alertname, instance, bridge) (ALERTS{alertstate="firing", alertname=~"Driftwood(Gate|Bridge).*"})
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="DriftwoodBridgeProbablyBlocked", instance="full", bridge="alone"}', value: 1 }
          - { labels: '{alertname="DriftwoodGateFull", instance="full"}', value: 1 }

  - name: a relay that is down explains one failed dial, and a burned one none
    interval: 1m
    input_series:
      - { series: 'up{job="driftwood-relay", instance="burned"}', values: 1 0+0x19 }
      - { series: 'driftwood_relay_info{instance="burned", relay="c01-a", cell="c01"}', values: 1 stale }
      - { series: 'up{job="driftwood-relay", instance="dead"}', values: 1 0+0x19 }
      - { series: 'driftwood_relay_info{instance="dead", relay="c01-b", cell="c01"}', values: 1 stale }
      - { series: 'driftwood_outside_relay_reachable{relay="c01-b", cell="c01"}', values: 0+0x20 }
      - { series: 'driftwood_relay_info{instance="well", relay="c02-a", cell="c02"}', values: 1+0x20 }
      - { series: 'driftwood_unreachable_relays{instance="well"}', values: 1+0x20 }
      - { series: 'driftwood_relay_info{instance="cut", relay="c02-b", cell="c02"}', values: 1+0x20 }
      - { series: 'driftwood_unreachable_relays{instance="cut"}', values: 2+0x20 }
    promql_expr_test:
      - expr: sum by (relay) (ALERTS{alertstate="firing", alertname="DriftwoodRelayCutOff"})
        eval_time: 18m
        exp_samples:
          - { labels: '{relay="c02-b"}', value: 1 }
