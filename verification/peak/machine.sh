#!/bin/bash
# One machine's steps, in the order of this folder's README. Run it from the repository's root.
# LAB is its copy of the lab, KEEP a folder on a disk that loses no writes, and MACHINE its number.
set -euo pipefail
peak=(python -m verification.peak)
mkdir -p "$KEEP"/logs

background() {
    local name=$1
    shift
    "$@" >> "$KEEP/$name.log" 2>&1 &
    echo $! > "$KEEP/$name.pid"
}

case $1 in
up)
    mkdir -p "$KEEP/lab-logs"
    ln -s "$KEEP/lab-logs" "$LAB/logs"
    for agent in "$LAB"/machines/*/agent; do
        kept=$KEEP/agents/$(basename "${agent%/agent}")
        mkdir -p -m 700 "$kept" "$agent/data"
        rmdir "$agent/data"
        ln -s "$kept" "$agent/data"
    done
    sync
    skerry lab up --dir "$LAB" --machine "$MACHINE"
    ;;
attend)  # Also after each power loss.
    background attend "${peak[@]}" attend --dir "$LAB" --machine "$MACHINE" --logs "$KEEP/logs" --out "$KEEP/guests"
    ;&
usage)
    background usage "${peak[@]}" usage --dir "$LAB" --out "$KEEP/usage-$MACHINE.jsonl"
    ;;
faults)  # Further options of `faults`.
    background faults "${peak[@]}" faults --dir "$LAB" --machine "$MACHINE" --out "$KEEP/logs/faults-$MACHINE.json" "${@:2}"
    ;;
end)
    kill "$(< "$KEEP/attend.pid")" "$(< "$KEEP/usage.pid")"
    tail --pid "$(< "$KEEP/attend.pid")" -s 0.2 -f /dev/null
    skerry lab down --dir "$LAB"
    ;;
*)
    echo "Usage: $0 up|attend|usage|faults|end" >&2
    exit 2
    ;;
esac
