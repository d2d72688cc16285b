"""`skerry rotate` and `skerry revoke`."""

import time
from pathlib import Path

import click

from skerry.cli.fleet import fleet_option
from skerry.cli.output import echo_json, echo_table, json_option
from skerry.cli.repairs import (
    confirm,
    finish,
    groups_argument,
    publishes_map,
    run_alone,
    wait_option,
    with_crew,
    yes_option,
)
from skerry.monitoring.troubles import DAY_S, RENEW_WITHIN_S
from skerry.net.certificates import NO_END
from skerry.node.care.orders import Inspect, Report
from skerry.operator.install.register import Register
from skerry.operator.repair import api_authority, certificates, removal, token_keys
from skerry.operator.repair.crew import Crew, Failures, listed

# These commands ask nothing, but operators' timers may pass it.
unneeded_yes = click.option("--yes", is_flag=True, hidden=True, expose_value=False)


@click.group()
def rotate() -> None:
    """Replace certificates and keys, with no restart.

    \b
    Examples:
      skerry rotate status
      skerry rotate certificates
      skerry rotate token-keys oslo
    """


@rotate.command()
@fleet_option
@json_option
@groups_argument
def status(fleet_dir: Path, as_json: bool, names: tuple[str, ...]) -> None:
    """Show each machine's version and certificate. Fails if one needs attention."""
    reports, failures = with_crew(
        fleet_dir, lambda crew: crew.order_all(crew.machines(crew.groups(names)), Inspect())
    )
    rows = [_row(name, report) for name, report in reports.items()]
    rows += [{"name": name, "problem": cause} for name, cause in failures.items()]
    rows.sort(key=lambda row: str(row["name"]))
    if as_json:
        echo_json(rows)
    else:
        columns = ("name", "version", "days_left", "authority", "token_key_days", "problem")
        echo_table(columns, ([row.get(column) for column in columns] for row in rows))
    if any(row["problem"] for row in rows):
        raise click.exceptions.Exit(1)


@rotate.command("certificates")
@fleet_option
@json_option
@publishes_map
@unneeded_yes
@groups_argument
def certificates_(fleet_dir: Path, as_json: bool, names: tuple[str, ...]) -> None:
    """Give the machines of each GROUP, or of all, new keys and certificates.

    Each old certificate is revoked once its machine has the new one. A machine that cannot be
    reached keeps its own, so run this again for its group.
    """
    run_alone(fleet_dir)

    async def work(crew: Crew) -> tuple[list[str], Failures]:
        machines = crew.machines(crew.groups(names))
        failures = await certificates.renew(crew, machines)
        return [machine.name for machine in machines if machine.name not in failures], failures

    renewed, failures = with_crew(fleet_dir, work)
    finish(as_json, f"Replaced {len(renewed)} certificates.", failures, renewed=renewed)


@rotate.command()
@fleet_option
@json_option
@publishes_map
@unneeded_yes
# It ends the old authority without waiting for a cut. It is off because each machine left out must
# rejoin by hand. Give it when the old key was stolen (journal/design/certificate-expiry.md).
@click.option(
    "--abandon-unreachable",
    "abandon",
    is_flag=True,
    help="Go on without machines that do not answer. Each will need `skerry rejoin`.",
)
@wait_option
def authority(fleet_dir: Path, as_json: bool, abandon: bool, patience_s: int) -> None:
    """Replace the fleet's certificate authority, every certificate, and the backups' key.

    If it stops part-way, the fleet works, and running it again goes on from there.
    """
    run_alone(fleet_dir)
    left = with_crew(
        fleet_dir, lambda c: certificates.rotate_authority(c, abandon=abandon), patience_s
    )
    text = (
        "The fleet trusts only the new authority. Back up the operator's directory, as no earlier "
        "copy opens the backups that are made from now on."
    )
    finish(as_json, f"{text} If `skerry fleet serve` is running, restart it.", left)


@rotate.command("api-authority")
@fleet_option
@json_option
@publishes_map
@click.option("--switch", is_flag=True, help="Clients trust both, so move the nodes to the new.")
def api_authority_(fleet_dir: Path, as_json: bool, switch: bool) -> None:
    """Replace the authority that the API's clients trust, which ends every stolen HTTPS key.

    \b
    Give clients the new api-authority.crt after each of these:
      skerry rotate api-authority
      skerry rotate api-authority --switch
    """
    run_alone(fleet_dir)
    with Register(fleet_dir) as register:
        file = register.api_authority_file
        if not switch:
            api_authority.offer_next(register)
            text = f"{file} now holds both authorities. Give it to clients, and then use --switch."
            return finish(as_json, text)
    if left := with_crew(fleet_dir, api_authority.switch):
        return finish(as_json, "Clients still need both authorities. Run this again.", left)
    text = f"Give clients {file} again. The old keys end for each client that then uses it."
    finish(as_json, f"{text} Back up the operator's directory.")


@rotate.command("token-keys")
@fleet_option
@json_option
@publishes_map
@wait_option
@groups_argument
# It ends the old keys now, and not in 13 hours. It is off because everyone whose token they signed
# must log in again. Give it when a key may have leaked (journal/design/revocation.md).
@click.option("--withdraw-old", is_flag=True, help="Void the tokens that the old keys signed.")
def token_keys_(
    fleet_dir: Path, as_json: bool, patience_s: int, names: tuple[str, ...], withdraw_old: bool
) -> None:
    """Have the nodes of each GROUP, or of all, sign tokens with new keys."""
    run_alone(fleet_dir)
    failures = with_crew(
        fleet_dir,
        lambda crew: token_keys.rotate(crew, crew.groups(names), withdraw_old=withdraw_old),
        patience_s,
    )
    fate = "are void" if withdraw_old else "stay good"
    done = "Rotated the token keys" + (", except as noted below" if failures else "")
    finish(as_json, f"{done}. Tokens that the old ones signed {fate}.", failures)


@click.command()
@fleet_option
@json_option
@publishes_map
@yes_option
@click.argument("names", metavar="[MACHINE]...", nargs=-1)
@click.option("--site", help="Every machine that stands at this site, a region's nodes included.")
def revoke(
    fleet_dir: Path, as_json: bool, yes: bool, names: tuple[str, ...], site: str | None
) -> None:
    """Bar nodes or agents from the fleet, and void the tokens that they signed.

    A machine comes back with `skerry fleet token` and `skerry rejoin`, or is replaced.

    \b
    Examples:
      skerry revoke oslo/node-2 oslo-host-07
      skerry revoke --site oslo
    """
    if not (names or site):
        raise click.UsageError("Name the machines, or give --site.")

    async def work(crew: Crew) -> list[str]:
        machines = [crew.register.machine(name) for name in dict.fromkeys(names)]
        if site:
            crew.site(site)
        machines += [m for m in crew.register.machines() if m.site == site and m not in machines]
        confirm(yes, f"Revoke {listed(machine.name for machine in machines)}?")
        await removal.revoke(crew, machines)
        return [machine.name for machine in machines]

    revoked = with_crew(fleet_dir, work)
    finish(as_json, f"Revoked {listed(revoked)}.", revoked=revoked)


def _row(name: str, report: Report) -> dict[str, object]:
    left_s = report.expires_at - time.time()
    problem = None
    if report.is_dated:
        problem = "Its certificate has an end date: run `skerry rotate certificates`."
    elif left_s < RENEW_WITHIN_S:
        problem = "Its HTTPS certificate expires soon: replace `api.certificate`, and send SIGHUP."
    elif len(report.trusts) > 1:
        problem = "It trusts two authorities: run `skerry rotate authority` to finish."
    return {
        "name": name,
        "version": report.version,
        "days_left": int(left_s // DAY_S) if report.expires_at < NO_END.timestamp() else None,
        "authority": report.issuer,
        "token_key_days": int(report.token_key_age_s // DAY_S) if report.token_key else None,
        "problem": problem,
    }
