"""Bugs in quota, scheduling, the life of a server, and listings."""

from unittest.mock import patch

from msgspec.structs import replace

from simulation.planted import Bugs
from skerry.compute import claims
from skerry.compute.launching.placement import Scheduler
from skerry.models.quota import NOTHING, Pair
from skerry.runtime.errors import NoCapacity, NotFound, OverQuota, Unavailable

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("quota.ledger.Books.remind", "no quota is exceeded")
def reclaim_rights_on_a_timer(remind, books):
    remind(books)
    for account in books._accounts():
        if account.counted_era < books.ledger.era.number:
            gone = replace(account, counted_era=books.ledger.era.number)
            books._tx.put(replace(gone, traded=account.burnt - account.minted))


@plant("quota.ledger.Books._enforce", "no quota is exceeded")
def enforce_a_lowered_limit_before_the_recall(enforce, books):
    enforce(books)
    books.ledger = replace(books.ledger, enforced=books.ledger.limit)


@plant("quota.rights.Purse.take", "no quota is exceeded")
def take_a_payment_without_noting_it(take, purse, payer, era, pay):
    amount = take(purse, payer, era, pay)
    if pair := purse._tx.get(Pair, purse.rights.project_id, era.number, payer):
        purse._tx.put(replace(pair, received=NOTHING))
    return amount


@plant("quota.turn.unreachable", "403 means that the quota is used up")
def answer_403_when_the_ledger_is_silent(unreachable, *arguments):
    return OverQuota(unreachable(*arguments).message)


@plant("quota.site.SiteQuota.release", "403 means that the quota is used up", "the books balance")
def keep_the_quota_that_a_resize_frees(release, quota, tx, project_id, size):
    if size.instances:
        release(quota, tx, project_id, size)


@plant("compute.claims.release", "the books balance", "no host is exceeded")
def release_a_claim_twice(release, tx, claim):
    release(tx, claim)
    host = claims.host_named(tx, claim.host)
    tx.put(replace(host, used=host.used - claim.reserved))


@plant("compute.steps.delete.start", "every guest has its claim")
def free_a_claim_before_its_guest_is_gone(delete, tx, server):
    server = delete(tx, server)
    for claim in claims.claims_of(tx, server):
        claims.release(tx, claim)
    return replace(server, status="DELETED", task=None)


@plant("compute.launch.Launches.launch_for", "no host is exceeded")
def place_a_server_as_if_it_had_one_core(launch, *arguments):
    def choose_carelessly(scheduler, tx, need):
        return choose(scheduler, tx, need._replace(flavor=replace(need.flavor, vcpus=1)))

    # The product's own assertion would stop it before any check could.
    choose = Scheduler.choose
    with patch.object(Scheduler, "choose", choose_carelessly), patch.object(claims, "_assert_room"):
        return launch(*arguments)


@plant("compute.launching.search.Search.refusal", "409 means that no site has room")
def answer_409_when_a_site_is_silent(refusal, search):
    return NoCapacity(refusal(search).message)


@plant("compute.launching.search.Search.site_with_room", "409 means that no site has room")
def give_up_after_the_nearest_site(site_with_room, search, deadline):
    search._ranked = search._ranked[:2]
    return site_with_room(search, deadline)


@plant("compute.launch.Launches.launch_once", "one key has one effect")
def ignore_the_idempotency_key(launch_once, launches, tx, launch):
    order = replace(launch.order, idempotency_key=None)
    return launch_once(launches, tx, replace(launch, order=order))


@plant("compute.service.Compute.show", "a 404 is never a guess")
async def answer_404_when_the_home_is_silent(show, *arguments):
    try:
        return await show(*arguments)
    except Unavailable as error:
        raise NotFound(error.message) from None


@plant("compute.attachments.pins.books.fit", "nothing is pinned twice", "no host is exceeded")
def pin_what_another_guest_has(fit, layout, _taken, *rest):
    return fit(layout, (), *rest)


@plant("compute.steps.engine.metered", "usage is exact")
def keep_no_usage_that_has_ended(_metered, _tx, server):
    return server


@plant("images.keeper.Keeper._remove", "progress: deleted images' files are removed")
async def keep_the_file_of_a_deleted_image(*_):
    return True


@plant("listing.indexing.region._date", "ages are true")
def understate_an_age(date, *arguments):
    ages = date(*arguments)
    halved = {site: age_ms // 2 for site, age_ms in ages.by_site.items()}
    return replace(ages, by_site=halved, others=ages.others // 2)


@plant("listing.endpoint.sources.merge", "ages are true", "a listing names its unavailable sites")
def leave_an_unavailable_site_unnamed(merge, *arguments):
    page = merge(*arguments)
    return replace(page, freshness=replace(page.freshness, unavailable_sites=()))


@plant("listing.endpoint.site.SiteListing.note_write", "a client sees what it just did")
def forget_the_writes_that_an_endpoint_forwarded(_note, _listing, _server):
    pass
