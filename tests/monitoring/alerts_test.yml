# Run by `promtool test rules`. Each story lists every alert that fires, so a false one fails too.
rule_files: [../../examples/alerts.yml]
tests:
  - name: a cut site is one alert and a dead node is another
    interval: 1m
    input_series:
      - {series: 'up{job="skerry", group="a", instance="a/1"}', values: 0x20}
      - {series: 'up{job="skerry", group="a", instance="a/2"}', values: 0x20}
      - {series: 'up{job="skerry", group="b", instance="b/1"}', values: 0x20}
      - {series: 'up{job="skerry", group="b", instance="b/2"}', values: 1x20}
      - {series: 'up{job="skerry", group="c", instance="c/1"}', values: 1x8 0 1x10}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SkerryGroupUnreachable", group="a"}', value: 1}
          - {labels: '{alertname="SkerryNodeDown", group="b"}', value: 1}

  - name: each fault at a raises its alert, and the sound b raises none
    interval: 1m
    input_series:
      - {series: 'skerry_store_can_serve{group="a"}', values: 0x70}
      - {series: 'skerry_store_can_serve{group="b"}', values: 1x70}
      - {series: 'skerry_store_recovering{group="a"}', values: 1x70}
      - {series: 'skerry_store_recovering{group="b"}', values: 0x70}
      - {series: 'skerry_store_held_up{group="a"}', values: 1x70}
      - {series: 'skerry_store_held_up{group="b"}', values: 0x70}
      - {series: 'skerry_store_left_out{group="a"}', values: 1x70}
      - {series: 'skerry_store_left_out{group="b"}', values: 0x70}
      - {series: 'skerry_store_witnesses{group="a"}', values: 3x10 0x60}
      - {series: 'skerry_store_witnesses{group="b"}', values: 0x70}
      - {series: 'skerry_store_resumptions_total{group="a"}', values: 1x70}
      - {series: 'skerry_store_resumptions_total{group="b"}', values: 1x70}
      - {series: 'skerry_process_start_time_seconds{group="a"}', values: 3000x70}
      - {series: 'skerry_process_start_time_seconds{group="b"}', values: 0x70}
      - {series: 'skerry_store_replacements_total{group="a"}', values: 0x60 1x10}
      - {series: 'skerry_store_replacements_total{group="b"}', values: 1x70}
      - {series: 'skerry_store_disk_trouble{group="a"}', values: 1x70}
      - {series: 'skerry_store_disk_trouble{group="b"}', values: 0x70}
      - {series: 'skerry_store_terms_led_total{group="a"}', values: 0+1x70}
      - {series: 'skerry_store_terms_led_total{group="b"}', values: 9x70}
      - {series: 'skerry_certificate_seconds_left{group="a"}', values: 86400x70}
      - {series: 'skerry_directory_feed_silence_seconds{group="a"}', values: 0+60x70}
      - {series: 'skerry_directory_feed_silence_seconds{group="b"}', values: 2x70}
      - {series: 'skerry_listing_unavailable_sites{region="a"}', values: 1x70}
      - {series: 'skerry_listing_unavailable_sites{region="b"}', values: 0x70}
      - {series: 'skerry_listing_age_seconds{region="a"}', values: 4x70}
      - {series: 'skerry_listing_age_seconds{region="b"}', values: 1x70}
      - {series: 'skerry_hosts_down{group="a"}', values: 1x70}
      - {series: 'skerry_hosts_down{group="b"}', values: 0x70}
      - {series: 'skerry_hosts_failing{group="a"}', values: 1x70}
      - {series: 'skerry_hosts_failing{group="b"}', values: 0x70}
      - {series: 'skerry_hosts_switched_off{group="a"}', values: 1x70}
      - {series: 'skerry_hosts_switched_off{group="b"}', values: 0x70}
      - {series: 'skerry_hosts_not_fenced{group="a"}', values: 1x70}
      - {series: 'skerry_hosts_not_fenced{group="b"}', values: 0x70}
      - {series: 'skerry_bmcs_unfit{group="a"}', values: 1x70}
      - {series: 'skerry_bmcs_unfit{group="b"}', values: 0x70}
      - {series: 'skerry_used_vcpus{group="a"}', values: 95x70}
      - {series: 'skerry_used_vcpus{group="b"}', values: 70x70}
      - {series: 'skerry_capacity_vcpus{group="a"}', values: 100x70}
      - {series: 'skerry_capacity_vcpus{group="b"}', values: 100x70}
      - {series: 'skerry_requests_total{group="a", status="503"}', values: 0+100x70}
      - {series: 'skerry_requests_total{group="a", status="429"}', values: 0+100x70}
      - {series: 'skerry_requests_total{group="b", status="404"}', values: 0+100x70}
      - {series: 'skerry_requests_total{group="b", status="503"}', values: 0+1x70}
      - {series: 'skerry_launch_seconds_bucket{group="a", le="0.6"}', values: 0+50x70}
      - {series: 'skerry_launch_seconds_bucket{group="b", le="0.6"}', values: 0+100x70}
      - {series: 'skerry_launch_seconds_count{group="a", waited_for_rights="true"}', values: 0+100x70}
      - {series: 'skerry_launch_seconds_count{group="b", waited_for_rights="false"}', values: 0+100x70}
      - {series: 'skerry_short_of_cpu{group="a"}', values: 1x70}
      - {series: 'skerry_short_of_cpu{group="b"}', values: 0x60 1 0x10}
      - {series: 'skerry_pages_shed_total{group="a"}', values: 0+100x70}
      - {series: 'skerry_pages_shed_total{group="b"}', values: 0+1x70}
      - {series: 'skerry_internal_errors_total{group="a"}', values: 0x60 1x10}
      - {series: 'skerry_internal_errors_total{group="b"}', values: 1x70}
      - {series: 'skerry_audit_entries_lost_total{group="a"}', values: 0+1x70}
      - {series: 'skerry_audit_entries_lost_total{group="b"}', values: 0x70}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: "{}", value: 27}]
      - expr: ALERTS{group="b"} or ALERTS{region="b"}
        eval_time: 65m
        exp_samples: []
