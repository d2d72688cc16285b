from skerry.monitoring.doctor import diagnose


def steadily(world, per_s, seconds, begin):
    """Begins calls at random times, whether or not earlier ones were answered."""
    calls, chance, at_s = [], world.random_for(f"load {world.now} {per_s}"), 0.0
    while (at_s := at_s + chance.expovariate(per_s)) < seconds:
        world.after(at_s, lambda: calls.append(begin(chance)))
    return calls


def since(calls, moment):
    later = [call for call in calls if call.began_at >= moment]
    assert later
    return later


def share(calls, *statuses):
    return sum(call.result().status in statuses for call in calls) / len(calls)


def took_s(calls, percentile):
    times = sorted(call.ended_at - call.began_at for call in calls)
    return times[min(len(times) * percentile // 100, len(times) - 1)]


def refused(calls):
    return [call for call in calls if call.result().status == 429]


def is_whole(call):
    return call.result().headers.get("skerry-unavailable-sites") == "0"


def troubles(fleet):
    operator, groups = fleet.operator, list(fleet.groups.values())
    return operator.run(diagnose(operator.program, groups, cross_check=False)).troubles
