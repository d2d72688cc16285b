#!/bin/busybox sh
# All that the lab's guest runs. It prints what it was given, takes its address, runs its user
# data, offers a shell on its serial console, and waits for the power button.
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
mount -t proc none /proc
mount -t sysfs none /sys
for module in /modules/*; do insmod "$module"; done
mount -t iso9660 -o ro /dev/vdb /config

# The count lies just past the image's end, so it shows whether the disk is still the same.
boots=$(($(dd if=/dev/vda bs=512 skip=65536 count=1 2>/dev/null | tr -d '\0') + 1))
echo "$boots" | dd of=/dev/vda bs=512 seek=65536 conv=fsync 2>/dev/null

echo "memory: $(awk '/MemTotal/ {print int($2 / 1024)}' /proc/meminfo) MB"
echo "interfaces: $(cat /sys/class/net/eth*/address 2>/dev/null)"
echo "displays: $(cat /sys/bus/pci/devices/*/class | grep -c 0x0300)"
for name in meta_data.json network_data.json user_data; do
    echo "$name: $(cat "/config/openstack/latest/$name" 2>/dev/null)"
done
# The value of that name for the NIC with that number. Only one has a gateway.
given() {
    sed 's/{"id"/\n/g' /config/openstack/latest/network_data.json | grep "\"nic$2\"" |
        grep -o "\"$1\": \"\?[0-9.]*" | head -n 1 | grep -o '[0-9.]*$'
}
ifconfig lo up
for nic in $(ls /sys/class/net | sed -n 's/^eth//p'); do
    mtu=$(given mtu "$nic") gateway=$(given gateway "$nic")
    ifconfig "eth$nic" "$(given ip_address "$nic")" netmask "$(given netmask "$nic")" ${mtu:+mtu $mtu}
    [ -z "$gateway" ] || route add default gw "$gateway"
done
for input in /dev/input/event*; do
    (dd if="$input" of=/dev/null bs=24 count=1 2>/dev/null && poweroff -f) &
done
echo "boot $boots: $(nproc) vCPUs, $(($(cat /sys/block/vda/size) / 2097152)) GB"

user_data=/config/openstack/latest/user_data
[ "$(head -c 2 $user_data 2>/dev/null)" = '#!' ] && sh $user_data
# It waits for Enter, so that its prompt stays out of the log until then.
while :; do setsid sh -c 'exec <>/dev/ttyS0 >&0 2>&0; read -r _ && exec sh'; sleep 1; done &
wait
