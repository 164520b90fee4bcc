# shellcheck shell=bash
# What cluster.sh and the command that it runs have in common.

CONTROL_ADDRESS=10.200.0.1
# shellcheck disable=SC2034 # The scripts that source this file use them.
API_SERVICE_ADDRESS=10.96.0.1 BUSYBOX_IMAGE=localhost/busybox:test
TEST_DIRECTORY=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
TIMEOUT_SECONDS=120

fail() {
    echo "error: $*" >&2
    exit 1
}

# Repeats the command $2... until it succeeds. $1 describes it.
wait_until() {
    local deadline=$((SECONDS + TIMEOUT_SECONDS)) output
    until output=$("${@:2}" 2>&1); do
        ((SECONDS < deadline)) || fail "timeout of $TIMEOUT_SECONDS s while waiting for $1: $output"
        sleep 0.5
    done
}

get_node_address() {
    echo "10.200.0.1$1"
}

# Prints the ID of the first process of node $1.
get_node_pid() {
    pgrep --parent "$(cat "$CLUSTER_DIRECTORY/node-$1/pid")" --full -- "--node $1"
}

# Runs the command $2... on the machine of node $1.
run_on_node() {
    nsenter --all --target "$(get_node_pid "$1")" "${@:2}"
}

# Builds the image $1 with the arguments $2... of `buildah build`. Nodes get it from import_images.
build_image() {
    local buildah=(buildah --root "$CLUSTER_DIRECTORY/buildah" --runroot /run/buildah --storage-driver vfs)
    mkdir -p "$CLUSTER_DIRECTORY/images"
    unshare --mount sh -c 'mount -t tmpfs none /var/lib && exec "$@"' - \
        "${buildah[@]}" build --quiet --isolation chroot --tag "$1" "${@:2}" >/dev/null
    unshare --mount sh -c 'mount -t tmpfs none /var/lib && exec "$@"' - \
        "${buildah[@]}" push --quiet "$1" "docker-archive:$CLUSTER_DIRECTORY/images/${1//[\/:]/_}.tar:$1"
    "${buildah[@]}" rmi --all --force >/dev/null
}

import_images() {
    local archive
    for archive in "$CLUSTER_DIRECTORY"/images/*.tar; do
        wait_until "the import of $archive" run_on_node "$1" ctr --namespace k8s.io images import "$archive"
    done
}

start_api_server() {
    (
        cd "$CLUSTER_DIRECTORY" || exit
        kube-apiserver --etcd-servers http://127.0.0.1:2379 --secure-port 443 --advertise-address "$CONTROL_ADDRESS" \
            --tls-cert-file server.crt --tls-private-key-file server.key --token-auth-file tokens.csv \
            --authorization-mode RBAC --service-cluster-ip-range 10.96.0.0/16 --kubelet-preferred-address-types InternalIP \
            --service-account-issuer https://kubernetes.default.svc --service-account-key-file accounts.key \
            --service-account-signing-key-file accounts.key >>api-server.log 2>&1 &
        echo $! >api-server.pid
    )
    wait_until "the API server" kubectl get --raw /readyz
}

# Starts the machine of node $1, with the disk that it had before, if any.
start_node() {
    local directory=$CLUSTER_DIRECTORY/node-$1
    mkdir -p "$directory"
    ("$TEST_DIRECTORY/cluster.sh" --enter-node "$1" >"$directory/node.log" 2>&1 & echo $! >"$directory/pid")
    wait_until "the namespaces of node-$1" get_node_pid "$1"
    wait_until "the link of node-$1" ip link add "node-$1" type veth peer name eth0 netns "$(get_node_pid "$1")"
    ip link set "node-$1" master bridge up
    ip route replace "10.244.$1.0/24" via "$(get_node_address "$1")"
    import_images "$1"
    wait_until "node-$1" kubectl wait --for condition=Ready --timeout 1s "node/node-$1"
}

# Ends every process of node $1 at once, like a power loss.
stop_node() {
    ip link delete "node-$1"
    kill -KILL "$(get_node_pid "$1")"
}
