import asyncio

from skerry.identity.passwords import MAX_WAITING, MAX_WAITING_PER_ACCOUNT, Passwords
from skerry.net.topology import Identity
from skerry.runtime.errors import Overloaded


def run(world, story):
    async def idle(process):
        return None

    process = world.add(Identity("operator", "", "operator"), idle).start()
    return process.run(story(Passwords(process.runtime, cost=1), process.runtime.counts))


def test_a_right_password_is_hashed_once_and_only_for_its_own_hash(world):
    async def story(passwords, counts):
        stored, other = await passwords.hash("sésame"), await passwords.hash("other")
        assert all(await asyncio.gather(*(passwords.matches("sésame", stored) for _ in range(200))))
        assert await passwords.matches("sésame", stored)
        assert counts["passwords_hashed"] == 3
        assert not await passwords.matches("sesame", stored)
        assert not await passwords.matches("sésame", other)
        assert not await passwords.matches("", None)

    run(world, story)


def test_guessing_at_one_account_leaves_room_for_the_others(world):
    async def story(passwords, counts):
        victim, bystander = await passwords.hash("one"), await passwords.hash("two")
        guesses = [passwords.matches(f"guess {n}", victim) for n in range(100)]
        *answers, admitted = await asyncio.gather(
            *guesses, passwords.matches("two", bystander), return_exceptions=True
        )
        assert answers.count(False) == MAX_WAITING_PER_ACCOUNT
        assert admitted is True

    run(world, story)


def test_a_storm_is_shed_and_remembered_logins_pass_through_it(world):
    async def story(passwords, counts):
        known = await passwords.hash("known")
        await passwords.matches("known", known)
        storm = [passwords.hash(f"password {n}") for n in range(MAX_WAITING + 10)]
        *answers, admitted = await asyncio.gather(
            *storm, passwords.matches("known", known), return_exceptions=True
        )
        assert sum(isinstance(answer, Overloaded) for answer in answers) == 10
        assert admitted is True
        assert await passwords.hash("afterwards")

    run(world, story)


def test_a_slow_machine_refuses_new_users_before_hashing_has_used_up_their_time(fleet):
    async def slowly(work, *arguments):
        await asyncio.sleep(0.5)
        return work(*arguments)

    fleet.endpoint(fleet.admin.endpoint).runtime.offload = slowly
    users = [{"user": {"name": f"user-{n}", "password": "a password"}} for n in range(60)]
    calls = [fleet.admin.begin("POST", "/identity/v3/users", user) for user in users]
    assert {call.result().status for call in calls} == {201, 429}
