# Prometheus rules for a Skerry fleet. They expect the labels that /fleet/v1/scrape-targets gives.
groups:
  - name: skerry-replicas
    rules:
      - alert: SkerryGroupUnreachable
        expr: max by (group) (up{job="skerry"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.group }} answers."
          action: Check its power and its WAN link. `skerry doctor` shows the rights stranded there.
      - alert: SkerryGroupHasNoLeader
        expr: max by (group) (skerry_store_can_serve) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader, and refuses every change."
          action: Start its stopped nodes. After a power cut, see `skerry group vouch`.
      - alert: SkerryNodeDown
        expr: up{job="skerry"} == 0 and on (group) max by (group) (up{job="skerry"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, while its group does."
          action: Start it. If it is lost, see `skerry group replace`.
      - alert: SkerryReplicaRecovering
        expr: skerry_store_recovering == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still recovering."
          action: "`skerry doctor` says what it waits for."
      - alert: SkerryWritesHeldUp
        expr: max by (group) (skerry_store_held_up) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} lost a replica and its witnesses at once, and commits nothing."
          action: Start that replica or those hosts' agents. If all are lost, see `skerry group vouch --without-witnesses`.
      - alert: SkerryReplicaLeftOut
        expr: max by (group) (skerry_store_left_out) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A replica of {{ $labels.group }} is too slow, so a power cut might need a vouch."
          action: "`skerry doctor` names it. Check its disk, its CPU and its link."
      - alert: SkerryWitnessesLost
        expr: >-
          max by (group) (skerry_store_witnesses) == 0
          and max by (group) (max_over_time(skerry_store_witnesses[1d])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} no longer has witnesses, so a power cut might need a vouch."
          action: Start its hosts' agents, and upgrade any node that runs an older release.
      - alert: SkerrySiteResumedByItself
        expr: skerry_store_resumptions_total > 0 and time() - skerry_process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} came back without a replica that is silent. Nothing was lost."
          action: Mend that replica, as the site survives no further failure.
      - alert: SkerrySpareTookOver
        expr: sum by (group) (increase(skerry_store_replacements_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has given the vote of a dead replica to its spare."
          action: Mend the dead machine, which then is the spare. Or remove it, and add another.
      - alert: SkerryDiskTrouble
        expr: skerry_store_disk_trouble == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, failing or stalled."
          action: "`skerry doctor` names the cause. The replica rejoins by itself once it is mended."
      - alert: SkerryLeaderKeepsChanging
        expr: sum by (group) (increase(skerry_store_terms_led_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has changed its leader more than 5 times in 15 minutes."
          action: Look for a slow disk, a starved CPU or a lossy link among its nodes.
      - alert: SkerryCertificateExpiring
        expr: min(skerry_certificate_seconds_left) < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A node's HTTPS certificate expires within 14 days.
          action: Renew it. `skerry rotate status` says which, and how.

  - name: skerry-feeds
    rules:
      - alert: SkerryDirectoryFeedSilent
        expr: max by (group) (skerry_directory_feed_silence_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} is not hearing of new users and revocations."
          action: Check its link to its region.
      - alert: SkerryListingsLackSites
        expr: min by (region) (skerry_listing_unavailable_sites) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Listings in {{ $labels.region }} show some sites' servers as UNKNOWN."
          action: "`skerry doctor` names the sites."
      - alert: SkerryListingsOld
        expr: min by (region) (skerry_listing_age_seconds) > 2.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Listings in {{ $labels.region }} are near their bound of 5 s."
          action: Look for loss on its links, or for index nodes that are short of CPU.

  - name: skerry-service
    rules:
      - alert: SkerryHostsDown
        expr: max by (group) (skerry_hosts_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has hosts whose agents are silent."
          action: Start the agent. If the host is dead, see `skerry host evacuate`.
      - alert: SkerryHostsFailing
        expr: max by (group) (skerry_hosts_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has hosts that fail every boot."
          action: Launches go around them. `skerry doctor` names each with its error.
      - alert: SkerryHostSwitchedOff
        expr: max by (group) (skerry_hosts_switched_off) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has switched a dead host off."
          action: Evacuate its other servers, or mend it and run `skerry host unfence`.
      - alert: SkerryHostNotFenced
        expr: max by (group) (skerry_hosts_not_fenced) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has a silent host that it cannot fence."
          action: Its servers are not being evacuated. `skerry doctor` says why.
      - alert: SkerryBmcUnfit
        expr: max by (group) (skerry_bmcs_unfit) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has a BMC that fails its check."
          action: That host would not be fenced. `skerry doctor` says why.
      - alert: SkerrySiteNearlyFull
        expr: |
          max by (group) (skerry_used_vcpus / skerry_capacity_vcpus) > 0.9
            or max by (group) (skerry_used_ram_bytes / skerry_capacity_ram_bytes) > 0.9
            or max by (group) (skerry_used_disk_bytes / skerry_capacity_disk_bytes) > 0.9
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Over 90% of the cores, memory or disk at {{ $labels.group }} are claimed."
          action: Add hosts, or raise the site's overcommit ratio.
      - alert: SkerryRequestsFailing
        expr: |
          sum by (group) (rate(skerry_requests_total{status=~"50[034]"}[5m]))
            / sum by (group) (rate(skerry_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 5% of the requests at {{ $labels.group }} fail."
          action: Its log has the causes.
      - alert: SkerryRequestsShed
        expr: sum by (group) (rate(skerry_requests_total{status="429"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} keeps answering 429."
          action: "`skerry audit` shows who is busy there."
      - alert: SkerryShortOfCpu
        expr: avg_over_time(skerry_short_of_cpu[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of CPU."
          action: See what else runs on its machine, and whether it swaps.
      - alert: SkerryLinkFull
        expr: rate(skerry_pages_shed_total[5m]) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing listings, as a link is full."
          action: "`skerry doctor` names the link. One of its sites may be on a backup link."
      - alert: SkerryLaunchesSlow
        expr: |
          sum by (group) (rate(skerry_launch_seconds_bucket{le="0.6"}[10m]))
            / sum by (group) (rate(skerry_launch_seconds_count[10m])) < 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the launches through {{ $labels.group }} take more than 600 ms."
          action: The label waited_for_rights tells a tight quota from a slow disk or link.
      - alert: SkerryLaunchesWaitForRights
        expr: |
          sum(rate(skerry_launch_seconds_count{waited_for_rights="true"}[30m]))
            / sum(rate(skerry_launch_seconds_count[30m])) > 0.15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Over 15% of the fleet's launches wait for quota rights.
          action: A busy project is near its limit. Raise the limit.
      - alert: SkerryInternalErrors
        expr: increase(skerry_internal_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} met a bug."
          action: Its log has the traceback. Please report it.
      - alert: SkerryAuditEntriesLost
        expr: increase(skerry_audit_entries_lost_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit trail."
          action: Its log names the cause, which is usually a full disk.
