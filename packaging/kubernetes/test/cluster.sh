#!/usr/bin/env bash
# Usage: cluster.sh DIRECTORY COMMAND...
#
# Runs COMMAND beside a real Kubernetes cluster with the nodes node-1 and node-2, which keeps its files in DIRECTORY.
# All of it runs in new network, mount, PID and cgroup namespaces, and ends with COMMAND. It needs root.
# COMMAND gets KUBECONFIG and CLUSTER_DIRECTORY, and may source functions.sh.
set -euo pipefail
script=$(realpath "$0")
# shellcheck source=packaging/kubernetes/test/functions.sh
source "$(dirname "$script")/functions.sh"

# Prints the mount point, the file system type and the mount options of each cgroup hierarchy.
list_hierarchies() {
    findmnt --noheadings --list --types cgroup,cgroup2 --output TARGET,FSTYPE,FS-OPTIONS
}

# Prints the directory of this process's cgroup in each hierarchy.
list_own_cgroups() {
    local mount_point type options controllers path
    list_hierarchies | while read -r mount_point type options; do
        while IFS=: read -r _ controllers path; do
            if [[ $type == cgroup2 && -z $controllers || $type == cgroup && ,$options, == *,$controllers,* ]]; then
                echo "$mount_point${path%/}"
            fi
        done </proc/self/cgroup
    done
}

# Runs the stage $2 of this script, with the further arguments, in new namespaces below the new cgroup $1.
enter_namespaces() {
    local parent
    for parent in $(list_own_cgroups); do
        mkdir -p "$parent/$1"
        if [[ -e $parent/cpuset.mems ]]; then
            cat "$parent/cpuset.mems" >"$parent/$1/cpuset.mems"
            awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status >"$parent/$1/cpuset.cpus"
        fi
        echo "$BASHPID" >"$parent/$1/cgroup.procs"
    done
    exec unshare --mount --net --pid --uts --ipc --cgroup --fork --kill-child --mount-proc "$script" "${@:2}"
}

# Leaves only the cgroups of this namespace below /sys/fs/cgroup.
remount_cgroups() {
    local hierarchies mount_point type options
    hierarchies=$(list_hierarchies)
    umount --recursive /sys/fs/cgroup
    mount -t sysfs none /sys
    mount -t tmpfs none /sys/fs/cgroup
    while read -r mount_point type options; do
        mkdir -p "$mount_point"
        mount -t "$type" -o "$options" none "$mount_point"
    done <<<"$hierarchies"
}

write_credentials() {
    local request=(openssl req -x509 -newkey rsa:2048 -nodes -days 2)
    "${request[@]}" -subj /CN=authority -keyout ca.key -out ca.crt 2>/dev/null
    "${request[@]}" -subj /CN=kubernetes -keyout server.key -out server.crt -CA ca.crt -CAkey ca.key \
        -addext basicConstraints=CA:FALSE -addext "subjectAltName=IP:$CONTROL_ADDRESS,IP:$API_SERVICE_ADDRESS" 2>/dev/null
    openssl genrsa -out accounts.key 2048 2>/dev/null
    local token
    token=$(openssl rand -hex 16)
    echo "$token,admin,admin,system:masters" >tokens.csv
    kubectl config set-cluster test --server "https://$CONTROL_ADDRESS" --certificate-authority ca.crt --embed-certs
    kubectl config set-credentials admin --token "$token"
    kubectl config set-context test --cluster test --user admin
    kubectl config use-context test
}

start_control_plane() {
    ip link set lo up
    ip link add bridge type bridge
    ip address add "$CONTROL_ADDRESS/24" dev bridge
    # No kube-proxy runs, so this host has the address of the service `kubernetes`.
    ip address add "$API_SERVICE_ADDRESS/32" dev bridge
    ip link set bridge up
    echo 1 >/proc/sys/net/ipv4/ip_forward
    write_credentials >/dev/null
    etcd --data-dir etcd --unsafe-no-fsync >etcd.log 2>&1 &
    start_api_server
    kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 --root-ca-file ca.crt \
        --service-account-private-key-file accounts.key --flex-volume-plugin-dir plugins >controller-manager.log 2>&1 &
    kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 >scheduler.log 2>&1 &
    printf 'cluster.local {\n kubernetes {\n  kubeconfig %s test\n }\n}\n' "$KUBECONFIG" >Corefile
    coredns -conf Corefile >coredns.log 2>&1 &
}

# The kubelet checks these kernel parameters. It gets private files with the values that it expects, and changes none.
replace_kernel_files() {
    local setting
    for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
        kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
        echo "${setting#*=}" >"/run/${setting//[\/=]/_}"
        mount --bind "/run/${setting//[\/=]/_}" "/proc/sys/${setting%=*}"
    done
    mount --bind /dev/null /dev/kmsg
}

# The first process of the machine of node $1.
run_node() {
    local index=$1 name=node-$1
    cd "$CLUSTER_DIRECTORY/$name"
    remount_cgroups
    hostname "$name"
    mkdir -p var/log var/lib cni
    mount -t tmpfs none /run
    mount --bind var/log /var/log
    mount --bind var/lib /var/lib
    mount --make-rshared /
    replace_kernel_files
    wait_until "the link of $name" ip link set eth0 up
    ip link set lo up
    ip address add "$(get_node_address "$index")/24" dev eth0
    ip route add default via "$CONTROL_ADDRESS"
    cat >cni/bridge.conflist <<CONFIG
{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "bridge", "isGateway": true,
  "ipam": {"type": "host-local", "subnet": "10.244.$index.0/24", "routes": [{"dst": "0.0.0.0/0"}]}}]}
CONFIG
    cat >containerd.toml <<CONFIG
version = 2
disabled_plugins = ["io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs", "io.containerd.snapshotter.v1.zfs"]
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "$BUSYBOX_IMAGE"
restrict_oom_score_adj = true
cni = { bin_dir = "/usr/lib/cni", conf_dir = "$PWD/cni" }
CONFIG
    cat >kubelet.yaml <<CONFIG
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
clusterDNS: [$CONTROL_ADDRESS]
clusterDomain: cluster.local
resolvConf: ""
cgroupsPerQOS: false
enforceNodeAllocatable: []
makeIPTablesUtilChains: false
protectKernelDefaults: true
failSwapOn: false
oomScoreAdj: $(cat /proc/self/oom_score_adj)
volumePluginDir: $PWD/plugins
evictionHard: {nodefs.available: 100Mi, imagefs.available: 100Mi}
imageGCHighThresholdPercent: 100
containerLogMaxSize: 200Ki
containerLogMaxFiles: 3
containerLogMonitorInterval: 3s
CONFIG
    containerd --config containerd.toml >containerd.log 2>&1 &
    wait_until "the sandbox's image" sh -c "ctr --namespace k8s.io images list | grep $BUSYBOX_IMAGE"
    kubelet --config kubelet.yaml --kubeconfig "$KUBECONFIG" --node-ip "$(get_node_address "$index")" >kubelet.log 2>&1 &
    wait
}

run_cluster() {
    local directory=$PWD
    cd "$CLUSTER_DIRECTORY"
    remount_cgroups
    mount -t tmpfs none /run
    printf 'nameserver %s\nsearch cluster.local\n' "$CONTROL_ADDRESS" >resolv.conf
    mount --bind resolv.conf /etc/resolv.conf
    mkdir -p busybox/bin
    cp "$(command -v busybox)" busybox/bin
    busybox --list | grep -vx busybox | xargs -I NAME ln -s busybox busybox/bin/NAME
    printf 'FROM scratch\nCOPY bin /bin\nENV PATH=/bin\nCMD ["sleep", "infinity"]\n' >busybox/Containerfile
    build_image "$BUSYBOX_IMAGE" busybox
    start_control_plane
    start_node 1
    start_node 2
    wait_until "the default service account" kubectl get serviceaccount default
    cd "$directory"
    "$@"
}

case ${1:-} in
--cluster) run_cluster "${@:2}" ;;
--node) run_node "$2" ;;
--enter-node) enter_namespaces "node-$2-$$" --node "$2" ;;
*)
    (($# > 1)) || fail "usage: $0 DIRECTORY COMMAND..."
    mkdir "$1"
    CLUSTER_DIRECTORY=$(realpath "$1")
    export CLUSTER_DIRECTORY KUBECONFIG=$CLUSTER_DIRECTORY/kubeconfig HOME=$CLUSTER_DIRECTORY
    remove_cgroups() {
        local parent
        for parent in $(list_own_cgroups); do
            [[ ! -d $parent/insitu-test-$$ ]] ||
                wait_until "the removal of the cgroups" find "$parent/insitu-test-$$" -depth -type d -delete
        done
    }
    trap remove_cgroups EXIT
    (enter_namespaces "insitu-test-$$" --cluster "${@:2}")
    ;;
esac
