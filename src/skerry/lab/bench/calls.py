"""A tenant's calls: each is sent, timed from when it was due, and checked."""

import asyncio
import time
from random import Random

import msgspec

from skerry.lab.bench import breakdown
from skerry.lab.bench.accounts import IMAGE_ID, flavor_id
from skerry.lab.bench.books import NEVER, Books, Shown, Vm
from skerry.lab.bench.client import BROKEN, NOT_SENT, Answer
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet, path_of, poll_path
from skerry.lab.bench.traces import LONE, Amount, Burst
from skerry.lab.bench.workload import BURST_SIZE, Workload, draw_cores

OWN_SITE_LAUNCH = "launch at its own site"
WAITED_FOR_RIGHTS = "  after a wait for rights"
RIGHTS_IN_HAND = "  with rights in hand"
RIGHTS_WAIT = "  its wait for rights alone"
# Every earlier launch of the tenant was at the same site.
ONE_SITE = "  of a tenant with one site"
ONE_SITE_WAITED = "  of a tenant with one site, after a wait"
OVER_QUOTA = "  refused at its limit"
TIMED_OUT = "  refused with room, or not answered"
KEYED, UNKEYED = "  with a key", "  without a key"
ALONE, IN_BURST = "  lone", "  in a burst"
ALONE_IN_HAND = f"{ALONE}, with rights in hand"
FULL_BURST_IN_HAND = f"{IN_BURST} of about {BURST_SIZE}, with rights in hand"
FAR_LAUNCH = "launch through another site, less its round trip"
FAR_LAUNCH_LESS_WAIT = f"{FAR_LAUNCH} and wait"
OWN_SITE_STATUS, FAR_STATUS = "status at its own site", "status through another site"
FAR_STATUS_LESS_TRIP = f"{FAR_STATUS}, less its round trip"
SEEN_ACTIVE = "acknowledged to seen ACTIVE"
PAGE, LARGE_PAGE = 100, 1000
FIRST_PAGE, FULL_LARGE_PAGE = f"listing of {PAGE}", f"listing of {LARGE_PAGE}, full"
LARGEST_TENANTS_PAGE, AGE = "listing of the largest tenant", "listing age"
POLL, WHOLE_POLL, REFUSED_POLL = "poll, its first page", "poll, all its pages", "poll, refused"
PARTIAL = "partial listings"
# As the manual advises, a poll asks for the time this long before the last one was sent.
POLL_OVERLAP_S = 5.0
TIMEOUT_MS = 10_000.0
RETRY_AFTER_S = 0.1
# Each site's launches are also timed apart, in periods this long.
PERIOD_S = 30
# A tenant that sends this share of its load is named among those with the slowest launches.
NAMED_SHARE = 0.005
FIRST_POLL_S = 0.025
FOLLOW_FOR_S = 30.0
_NOTHING_DONE = (NOT_SENT, 429, 503)
_UNKNOWN = (BROKEN, 504)


class _One(msgspec.Struct, gc=False):
    server: Shown


class Link(msgspec.Struct, gc=False):
    href: str


class _Many(msgspec.Struct, gc=False):
    servers: list[Shown]
    servers_links: list[Link] = []

    @property
    def marker(self) -> str:
        """Of the next page, if there is one."""
        return self.servers_links[0].href.rpartition("marker=")[2] if self.servers_links else ""


_decode_one = msgspec.json.Decoder(_One).decode
_decode_many = msgspec.json.Decoder(_Many).decode
now = time.monotonic


class Calls:
    def __init__(
        self, fleet: Fleet, workload: Workload, random: Random, missing_sites: int
    ) -> None:
        """Every listing names that many `missing_sites`, which the load does not use."""
        self._missing_sites = missing_sites
        self.figures = Figures()
        self.last_failure: Answer | None = None
        # Only calls that are due in this span are timed. Every answer is checked.
        self.timed_from, self.timed_until = NEVER, NEVER
        # The load goes on for so long after it, and is then counted only by second and period.
        self.aftermath_s = 0.0
        self._fleet, self._workload, self._random = fleet, workload, random

    @property
    def sent_until(self) -> float:
        return self.timed_until + self.aftermath_s

    async def launch(
        self,
        books: Books,
        site: int,
        size: Amount,
        entry: int,
        due: float,
        burst: Burst = LONE,
        more_fields: dict[str, object] | None = None,
    ) -> Vm | None:
        name = f"{books.tenant.prefix}{self._random.getrandbits(48):012x}"
        server = {
            "name": name,
            "flavorRef": flavor_id(size.cores, size.ram_mb),
            "imageRef": IMAGE_ID,
            "availability_zone": self._fleet.sites[site]["name"],
            "networks": "auto",
            **(more_fields or {}),
        }
        freed_before, sent_at, vm = books.ask(size), now(), None
        is_only_site = books.sites_used == {site}
        books.sites_used.add(site)
        key = f"Idempotency-Key: {name}\r\n" if books.sends_keys else ""
        request = "POST", SERVERS, books.token, {"server": server}, key
        worth_repeating, may_be_done = _NOTHING_DONE + (_UNKNOWN if key else ()), False
        while True:
            tried_at = now()
            answer = await self._fleet.call(entry, *request)
            may_be_done |= answer.status in _UNKNOWN
            if answer.status not in worth_repeating or now() > due + TIMEOUT_MS / 1000:
                break
            self._failed("launch attempt", answer, due)
            await asyncio.sleep(float(answer.headers.get(b"retry-after", RETRY_AFTER_S)))
        took_ms = ((ended_at := now()) - due) * 1000
        if answer.status == 202:
            vm = Vm(answer.json()["server"]["id"], site, size.cores, sent_at, now())
            vm.ram_mb_a_core = size.ram_mb // size.cores
            books.live[vm.id] = vm
            self._check(books.charge(size))
            self._count("launched", due)
            has_waited = b"skerry-waited-for-rights" in answer.headers
            outcome = WAITED_FOR_RIGHTS if has_waited else RIGHTS_IN_HAND
        elif answer.status == 403 and not may_be_done and not books.had_room(freed_before):
            books.free(size)
            self._count("refused over quota", due)
            outcome = OVER_QUOTA
        else:
            if may_be_done:
                books.unknown_launches += 1
            else:
                books.free(size)
                self._count("refused with room", due)
            self._failed("launch", answer, due)
            took_ms, outcome = max(took_ms, TIMEOUT_MS), TIMED_OUT
        if entry == site:
            self._time_launch(books, site, due, took_ms, outcome, is_only_site)
            self._time_by_company(burst, due, took_ms, outcome)
            if self.timed_from <= due < self.timed_until:
                parts = breakdown.Parts.of(answer, due, sent_at, tried_at, ended_at)
                self._time_parts(books, site, took_ms, parts, burst)
        elif outcome != OVER_QUOTA:
            beyond_ms = took_ms - self._fleet.round_trip_ms(entry, site)
            self._time(FAR_LAUNCH, due, beyond_ms)
            beyond_ms -= wait_for_rights_ms(answer)
            self._time(FAR_LAUNCH_LESS_WAIT, due, beyond_ms)
            company = ALONE if burst == LONE else IN_BURST
            self._time(f"{FAR_LAUNCH_LESS_WAIT}, {company.strip()}", due, beyond_ms)
        return vm

    async def expect(
        self,
        series: str,
        books: Books,
        entry: int,
        method: str,
        path: str,
        status: int,
        body: object = None,
    ) -> Answer | None:
        """Send any other call. None if it failed."""
        due = now()
        answer = await self._fleet.call(entry, method, path, books.token, body)
        self.time_since(series, due)
        if answer.status == status:
            return answer
        self._failed(series, answer, due)
        return None

    def time_since(self, series: str, due: float) -> None:
        self._time(series, due, (now() - due) * 1000)

    async def see_active(self, books: Books, vm: Vm, due: float) -> None:
        if "ACTIVE" in await self._watch(books, vm, "ACTIVE", FIRST_POLL_S):
            self._time(SEEN_ACTIVE, due, (now() - vm.acked_at) * 1000)

    async def status(self, books: Books, vm: Vm, entry: int, due: float) -> str:
        """The VM's status, "GONE" for a 404, or "" if the call failed."""
        sent_at = now()
        answer = await self._fleet.call(entry, "GET", f"{SERVERS}/{vm.id}", books.token)
        series = OWN_SITE_STATUS if entry == vm.site else FAR_STATUS
        self._time(series, due, took_ms := (now() - due) * 1000)
        if entry != vm.site:
            beyond_ms = took_ms - self._fleet.round_trip_ms(entry, vm.site)
            self._time(FAR_STATUS_LESS_TRIP, due, beyond_ms)
        if answer.status not in (200, 404):
            self._failed("status", answer, due)
            return ""
        shown = _decode_one(answer.body).server if answer.status == 200 else None
        self._check(books.fault_in_status(vm, shown, self._fleet.sites[vm.site]["name"], sent_at))
        if shown and shown.status == "ACTIVE":
            vm.active_at = min(vm.active_at, now())
        return shown.status if shown else "GONE"

    async def listing(self, books: Books, entry: int, limit: int, due: float) -> None:
        sent_at = now()
        answer = await self._fleet.call(
            entry, "GET", f"{SERVERS}/detail?limit={limit}", books.token
        )
        took_ms = (now() - due) * 1000
        self._time(f"listing of {limit}", due, took_ms)
        if answer.status != 200:
            return self._failed("listing", answer, due)
        if books.tenant.number == 0 and limit == PAGE:
            self._time(LARGEST_TENANTS_PAGE, due, took_ms)
        age_s, is_whole = self._freshness(answer, due)
        page = _decode_many(answer.body)
        rows, marker = page.servers, page.marker
        if len(rows) == LARGE_PAGE:
            self._time(FULL_LARGE_PAGE, due, took_ms)
        if fault := books.fault_in_listing(rows, limit, marker, sent_at - age_s, is_whole):
            self.figures.wrong(
                f"{fault}, in a page from {self._fleet.sites[entry]['name']} that was sent at "
                f"{sent_at - self.timed_from:.1f} s and took {now() - sent_at:.3f} s. It has "
                f"{len(rows)} of {limit} rows, the marker {marker!r} and {answer.headers}"
            )

    async def poll(self, books: Books, entry: int, due: float) -> None:
        """For all that has changed since the tenant's last poll, through every `next` link."""
        began_at, since = now(), books.polled_at - POLL_OVERLAP_S
        path = poll_path(time.time() - began_at + since, PAGE)
        rows: list[Shown] = []
        true_at, is_whole = NEVER, True
        while path:
            sent_at = now()
            answer = await self._fleet.call(entry, "GET", path, books.token)
            if answer.status != 200:
                self._time(REFUSED_POLL, due, (now() - due) * 1000)
                if answer.status != 400:
                    return self._failed("poll", answer, due)
                # The time is before the deletions that the fleet remembers.
                books.polled_at = max(books.polled_at, began_at)
                return self.figures.failed("poll 400", answer)
            if true_at == NEVER:
                self._time(POLL, due, (now() - due) * 1000)
            age_s, is_page_whole = self._freshness(answer, due)
            true_at, is_whole = min(true_at, sent_at - age_s), is_whole and is_page_whole
            page = _decode_many(answer.body)
            rows += page.servers
            path = path_of(page.servers_links[0].href) if page.servers_links else ""
        self._time(WHOLE_POLL, due, (now() - due) * 1000)
        self._check(books.fault_in_poll(rows, since, true_at, is_whole))
        books.polled_at = max(books.polled_at, began_at)

    async def delete(self, books: Books, vm: Vm, entry: int, due: float, follow: bool) -> None:
        vm.delete_sent_at = now()
        books.charge(vm.amount(-1, -min(vm.cores, vm.other_cores or vm.cores)))
        may_be_done = False
        while now() < due + FOLLOW_FOR_S:
            answer = await self._fleet.call(entry, "DELETE", f"{SERVERS}/{vm.id}", books.token)
            if answer.status == 204 or (answer.status == 404 and may_be_done):
                self._time("delete", due, (now() - due) * 1000)
                if not follow:
                    books.note_deleted(vm)
                elif "GONE" in await self._watch(books, vm, "GONE", 4 * FIRST_POLL_S):
                    books.note_gone(vm, now())
                return
            if answer.status == 404:
                return self.figures.wrong(f"{vm.id} was acknowledged but its delete gave 404")
            self._failed("delete", answer, due)
            may_be_done |= answer.status in _UNKNOWN
            entry = vm.site
            await asyncio.sleep(RETRY_AFTER_S)

    async def resize(self, books: Books, vm: Vm, entry: int, due: float) -> None:
        old, path = vm.cores, f"{SERVERS}/{vm.id}/action"
        while (new := draw_cores(self._random)) == old:
            pass
        vm.other_cores = new
        # A move claims both sizes at once.
        books.ask(vm.amount(0, new))
        books.charge(vm.amount(0, min(old, new) - old))
        order = {"resize": {"flavorRef": flavor_id(new)}}
        answer = await self._fleet.call(entry, "POST", path, books.token, order)
        self._time("resize", due, (now() - due) * 1000)
        was_refused = answer.status in (403, *_NOTHING_DONE)
        if answer.status == 202 and await self._see_resized(books, vm, "VERIFY_RESIZE"):
            order_done = {"confirmResize": None}
            answer = await self._fleet.call(vm.site, "POST", path, books.token, order_done)
            if answer.status == 204 and await self._see_resized(books, vm, "ACTIVE"):
                vm.cores = new
        if vm.cores == old and not was_refused:
            if answer.status not in (202, 204):
                self._failed("resize", answer, due)
            return
        books.free(vm.amount(0, old + new - vm.cores))
        self._check(books.charge(vm.amount(0, vm.cores - min(old, new))))
        vm.other_cores, vm.resized_at = None, now()

    async def audit_resizes(self, books: Books) -> None:
        """Once the load has ended, those that it lost sight of must have ended too."""
        for vm, wanted in books.unseen_resizes:
            path = f"{SERVERS}/{vm.id}"
            answer = await self._fleet.insist(vm.site, "GET", path, books.token, None, [200, 404])
            if answer.status == 404:
                self._check(books.fault_in_status(vm, None, "", now()))
                continue
            shown = _decode_one(answer.body).server
            if (shown.status, shown.flavor.vcpus) == (wanted, vm.other_cores):
                self.figures.failed("resize seen to end only after the load", vm)
            else:
                self.figures.wrong(
                    f"the resize of {vm.id} to {vm.other_cores} cores was accepted, but after the "
                    f"load it is {shown.status} with {shown.flavor.vcpus}"
                )

    async def _see_resized(self, books: Books, vm: Vm, wanted: str) -> bool:
        seen = await self._watch(books, vm, wanted, FIRST_POLL_S)
        if wanted in seen:
            return True
        if seen[-1] in ("", "UNKNOWN"):
            books.unseen_resizes.append((vm, wanted))
        else:
            self.figures.wrong(f"the resize of {vm.id} was accepted, but stayed {sorted({*seen})}")
        return False

    async def _watch(self, books: Books, vm: Vm, wanted: str, pause_s: float) -> list[str]:
        """Each status that was read, in turn, until it was the wanted one, or time ran out."""
        started, seen = now(), list[str]()
        while now() < started + FOLLOW_FOR_S:
            await asyncio.sleep(pause_s)
            entry = (
                vm.site if wanted == "ACTIVE" else self._workload.entry_for(vm.site, self._random)
            )
            seen.append(await self.status(books, vm, entry, now()))
            if wanted in seen:
                return seen
            pause_s = min(2.0, max(pause_s, (now() - started) / 2))
        self.figures.failed(f"never {wanted}", vm)
        return seen

    def _freshness(self, page: Answer, due: float) -> tuple[float, bool]:
        """Its age in seconds, and whether that holds for every site that the load uses."""
        age_ms = int(page.headers[b"skerry-age-ms"])
        self._time(AGE, due, age_ms)
        if age_ms > int(page.headers[b"skerry-age-bound-ms"]):
            self.figures.wrong(f"a listing's age of {age_ms} ms is past its bound")
        is_whole = int(page.headers[b"skerry-unavailable-sites"]) <= self._missing_sites
        if not is_whole:
            self._count(PARTIAL, due)
            self._count_by_second(PARTIAL, due)
        return age_ms / 1000, is_whole

    def _time_parts(
        self, books: Books, site: int, took_ms: float, parts: breakdown.Parts, burst: Burst
    ) -> None:
        tenant, kind = books.tenant, self._workload.kind
        is_named = tenant.share >= NAMED_SHARE or tenant.is_slice
        who = f"tenant {tenant.number}" if is_named else "small tenants"
        self.figures.add(RIGHTS_WAIT, parts.rights)
        where = self._fleet.sites[site]["name"]
        breakdown.note(self.figures, took_ms, parts, f"{who} of {kind}", where, burst.size)

    def _time_by_company(self, burst: Burst, due: float, took_ms: float, outcome: str) -> None:
        self._time(ALONE if burst == LONE else IN_BURST, due, took_ms)
        if outcome == RIGHTS_IN_HAND and burst == LONE:
            self._time(ALONE_IN_HAND, due, took_ms)
        elif outcome == RIGHTS_IN_HAND and abs(burst.size - BURST_SIZE) <= BURST_SIZE / 4:
            self._time(FULL_BURST_IN_HAND, due, took_ms)

    def _time_launch(
        self, books: Books, site: int, due: float, took_ms: float, outcome: str, is_only_site: bool
    ) -> None:
        self._time(OWN_SITE_LAUNCH, due, took_ms)
        self._time(f"  with a {'tight' if books.tenant.is_tight else 'usual'} quota", due, took_ms)
        self._time(outcome, due, took_ms)
        self._time(KEYED if books.sends_keys else UNKEYED, due, took_ms)
        if is_only_site and outcome != OVER_QUOTA:
            self._time(ONE_SITE, due, took_ms)
            if outcome != RIGHTS_IN_HAND:
                self._time(ONE_SITE_WAITED, due, took_ms)
        if self.timed_from <= due < self.sent_until:
            self.figures.add(f"second {self._second(due)}", took_ms)
            period = self._second(due) // PERIOD_S
            self.figures.add(f"period {period} at {self._fleet.sites[site]['name']}", took_ms)

    def _time(self, series: str, due: float, duration_ms: float) -> None:
        if self.timed_from <= due < self.timed_until:
            self.figures.add(series, duration_ms)

    def _count(self, what: str, due: float) -> None:
        if self.timed_from <= due < self.timed_until:
            self.figures.counts[what] += 1

    def _count_by_second(self, what: str, due: float) -> None:
        if self.timed_from <= due < self.sent_until:
            self.figures.counts[f"second {self._second(due)}: {what}"] += 1

    def _second(self, due: float) -> int:
        return int(max(due - self.timed_from, -1))

    def _failed(self, call: str, answer: Answer, due: float) -> None:
        self.last_failure = answer
        if answer.status not in (403, 409, *_NOTHING_DONE, *_UNKNOWN):
            self.figures.wrong(f"{call} gave {answer}")
        elif self.timed_from <= due:
            cause = {NOT_SENT: "not sent", BROKEN: "connection broke"}.get(answer.status)
            kind = f"{call} {cause or answer.status}"
            is_after = self.aftermath_s and due >= self.timed_until
            self.figures.failed(f"after the timing, {kind}" if is_after else kind, answer)
            self._count_by_second(kind, due)

    def _check(self, fault: str | None) -> None:
        if fault:
            self.figures.wrong(fault)


def wait_for_rights_ms(launched: Answer) -> float:
    return breakdown.server_timing(launched).get(b"rights", 0.0)
