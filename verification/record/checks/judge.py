"""Runs every check."""

from verification.record.checks import (
    access,
    addresses,
    hosts,
    listings,
    quota,
    refusals,
    servers,
    service,
    sets,
    things,
    usage,
)
from verification.record.checks.record import Record

# The order matters: listings and polls add to the reads that `check_histories` must explain.
SERVER_STEPS = (
    servers.gather_servers,
    servers.gather_calls,
    servers.gather_lives,
    servers.check_keys,
    listings.check_pages,
    listings.check_whole_listings,
    listings.check_member_lists,
    listings.check_polls,
    servers.check_histories,
    servers.check_restores,
    servers.check_power,
    quota.check_grants,
    quota.check_reads_of_use,
    quota.check_limits_and_reserves,
    quota.check_filled_quotas,
    quota.check_guest_quotas,
    hosts.check_room,
    hosts.check_placement,
    hosts.check_guests,
    access.check_tokens,
    service.check_recovery,
    service.check_service,
    service.check_failovers,
)
THING_STEPS = (
    things.gather_things,
    things.gather_effects,
    things.spoil_restored,
    things.check_registers,
    things.check_partial_lists,
    things.check_ages_of_ports,
    addresses.check_addresses,
    addresses.check_addresses_shown,
    addresses.check_attachments,
    refusals.check_refusals,
    refusals.check_filled_networks,
    access.check_access,
    sets.check_server_sets,
    usage.check_usage,
    service.check_service_of_things,
)


def judge(record: Record) -> Record:
    for step in SERVER_STEPS + (THING_STEPS if record.more else ()):
        step(record)
    return record
