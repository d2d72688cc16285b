# Runs in a lab machine's own mount namespace, and in its directory. It gives libvirt's system
# daemon its own files and no control groups, so that the daemon changes nothing else.
mkdir -p etc/libvirt lib log/libvirt cache run/libvirt run/lock data devices
chmod 755 run
{ cat /etc/passwd; echo libvirt-qemu:x:64055:64055::/:/bin/false; } > etc/passwd
{ cat /etc/group; echo libvirt-qemu:x:64055:; } > etc/group
printf '%s\n' 'cgroup_controllers = []' 'remember_owner = 0' 'security_driver = "none"' \
    > etc/libvirt/qemu.conf
printf '%s\n' 'auth_unix_rw = "none"' 'unix_sock_rw_perms = "0700"' 'unix_sock_ro_perms = "0700"' \
    > etc/libvirt/libvirtd.conf

bind() { mount --no-mtab --no-canonicalize --bind "$1" "$2"; }
# The directory above, so that the daemon sees a data directory that is put in place later, as a
# host's does. Guests' users may pass through it, and can read none of its files.
ABOVE=$(dirname "$DATA")
chmod o+x "$ABOVE"
bind "$ABOVE" data
mount -t overlay -o lowerdir=etc:/etc none /etc
bind etc/libvirt /etc/libvirt
umount --lazy /sys
mount -t sysfs none /sys
if [ -c /dev/kvm ]; then
    # As a host's udev rule does, for this namespace alone.
    mount -t tmpfs none devices
    cp -a /dev/kvm devices && chmod 666 devices/kvm
    bind devices/kvm /dev/kvm
fi
for name in lib log cache; do bind $name /var/$name; done
bind run /run
# Guests' users cannot pass through the lab's private directories, so the way is built anew.
[ ! -d "$CLOSED" ] || mount -t tmpfs -o mode=755 none "$CLOSED"
mkdir -p "$ABOVE"
bind data "$ABOVE"
/usr/sbin/virtlogd --daemon
