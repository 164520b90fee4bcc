#!/usr/bin/env bash
# Usage: acceptance.sh BINARY DIRECTORY
#
# Installs the chart with the commands of docs/guide/kubernetes.md on the cluster of cluster.sh, and checks that page's claims.
# BINARY is the static one of packaging/build.sh. DIRECTORY must not exist, and keeps the cluster's logs afterwards.
#
# It needs root, and on PATH:
#   from Debian       containerd runc buildah containernetworking-plugins busybox-static systemd iproute2 jq curl openssl
#   from conda-forge  kubernetes-server kubernetes-node kubernetes-client kubernetes-helm etcd coredns
set -euo pipefail
# shellcheck source=packaging/kubernetes/test/functions.sh
source "$(dirname "$0")/functions.sh"
REPOSITORY=$(realpath "$TEST_DIRECTORY/../../..")
export IMAGE=localhost/insitu:test
TRACE_ID=4bf92f3577b34da6a3ce929d0e0e4736
FLAGSHIP='({service:payment retrying} times 2 within 2s) then {service:checkout level:error}'
STATUSES='[.coverage.nodes[] | select(.node | startswith("node")) | "\(.node) \(.status)"] | sort | join(", ")'

# Succeeds if the jq expression $1 is true for the summary of the query $2..., whose other records are in $records.
check_query() {
    local output
    output=$(kubectl -n insitu exec deploy/insitu-serve -- insitu "${@:2}" --output ndjson) || true
    jq --exit-status --slurp ".[:-1] as \$records | .[-1] | $1" <<<"$output" >/dev/null ||
        { echo "expected $1 for ${*:2}, got: $(tail -n 3 <<<"$output")" && false; }
}

wait_for_query() {
    wait_until "a result" check_query "$@"
}

wait_for_statuses() {
    wait_for_query ".status == \"$1\" and ($STATUSES) == \"$2\"" search '*' --limit 1
}

# Starts the pod $1 with the labels $2 on node-2. It runs the shell command $3, and stays.
start_pod() {
    kubectl run "$1" --image "$BUSYBOX_IMAGE" --labels "$2" \
        --overrides '{"spec": {"nodeName": "node-2", "terminationGracePeriodSeconds": 1}}' -- sh -c "$3; sleep infinity"
    kubectl wait --for condition=Ready "pod/$1"
}

# The second shell block of the manual.
run_install_commands() {
    awk '/^```/ { inside = !inside; count += inside; next } inside && count == 2' "$REPOSITORY/docs/guide/kubernetes.md" |
        bash -euo pipefail
}

prepare_nodes() {
    build_image "$IMAGE" --file "$REPOSITORY/packaging/kubernetes/Containerfile" dist
    local index
    for index in 1 2; do
        import_images "$index"
    done
    for index in 1 2 3; do
        run_on_node 1 install -d -o 65532 "/var/lib/volumes/$index"
        kubectl apply -f - <<VOLUME
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-$index}
spec:
  capacity: {storage: 1Gi}
  accessModes: [ReadWriteOnce]
  local: {path: /var/lib/volumes/$index}
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [node-1]}]}]}}
VOLUME
    done
    # Only the agent runs on node-2, which the test stops.
    kubectl cordon node-2
    run_on_node 1 mkdir -p /var/log/journal /var/log/shop /run/systemd/journald.conf.d
    printf '[Journal]\nStorage=persistent\nReadKMsg=no\nAudit=\nForwardToWall=no\nSystemKeepFree=0\n' |
        run_on_node 1 tee /run/systemd/journald.conf.d/test.conf >/dev/null
    run_on_node 1 /lib/systemd/systemd-journald >journald.log 2>&1 &
    wait_until "journald" run_on_node 1 journalctl --flush
}

test_installation() {
    ln -s "$REPOSITORY/packaging" packaging
    sed 's/^ephemeral = true/&\njoin_timeout = "20s"/' packaging/kubernetes/inventory.toml >inventory.toml
    printf '\n[[pool.kubernetes.source]]\npaths = ["/var/log/shop/*.log"]\n' >>inventory.toml
    run_install_commands
    check_query ".status == \"complete\" and ($STATUSES) == \"node-1 complete, node-2 complete\"" search '*'
    helm get manifest insitu --namespace insitu | kubectl apply --namespace insitu --dry-run=server --validate=strict -f - >/dev/null 2>&1
}

test_request_across_sources() {
    echo "{\"time\":\"$(date -u +%FT%T.%3NZ)\",\"level\":\"info\",\"msg\":\"POST /orders\",\"trace_id\":\"$TRACE_ID\"}" |
        run_on_node 1 tee /var/log/shop/gateway.log >/dev/null
    start_pod payment-0 app=payment,app.kubernetes.io/part-of=shop \
        "for attempt in 1 2; do echo level=warn msg=retrying attempt=\$attempt trace_id=$TRACE_ID; done"
    sleep 1
    echo "level=error msg=\"payment failed\" trace_id=$TRACE_ID" | run_on_node 1 systemd-cat --identifier checkout
    run_on_node 1 journalctl --sync
    # shellcheck disable=SC2016 # It is a variable of jq.
    check_query '.status == "complete" and .count.certain == 1
        and [$records[0].events[] | "\(.node) \(.service) \(.path | split("/")[3])"]
            == ["node-1 gateway shop", "node-2 payment pods", "node-2 payment pods", "node-1 checkout journal"]' traces "$FLAGSHIP"
    kubectl -n insitu exec deploy/insitu-serve -- insitu traces "$FLAGSHIP"
}

test_pod_labels() {
    check_query '.status == "complete" and .count.total == 2' search 'pod_labels.app.kubernetes.io/part-of:shop'
    check_query '.status == "complete" and .count.total == 0' search 'pod_labels.app:cart'
    kubectl label pod payment-0 track=canary
    wait_for_query '.status == "complete" and .count.total == 2' search 'pod_labels.track:canary'
}

test_web_ui() {
    local token
    token=$(kubectl -n insitu get secret insitu-serve -o jsonpath='{.data.token}' | base64 -d)
    kubectl -n insitu port-forward deploy/insitu-serve 7480 >/dev/null &
    wait_until "the HTTP API" curl --fail --silent --header "Authorization: Bearer $token" http://localhost:7480/api/services
    kill $!
    check_query '.status == "complete" and .count.total == 0' search "$token"
}

# Succeeds if an agent with the name $2, the address $3 and the further flags $4... exits with the message $1.
expect_refusal() {
    local output
    output=$(timeout 60 insitu agent --join-token-file join-token --name "$2" --address "$3:7000" \
        --state-directory "$(mktemp -d -p .)" "${@:4}" 2>&1) || true
    [[ $output == *"$1"* ]] || fail "expected the refusal '$1', got: $output"
}

test_refused_tokens() {
    kubectl -n insitu get secret insitu-agent -o jsonpath='{.data.join-token}' | base64 -d >join-token
    local pod
    pod=$(kubectl -n insitu get pods -l app.kubernetes.io/component=agent --field-selector spec.nodeName=node-1 -o jsonpath='{..metadata.name}')
    kubectl -n insitu create token insitu-agent --bound-object-kind Pod --bound-object-name "$pod" --audience insitu >node-1.token
    kubectl -n insitu create token insitu-agent --bound-object-kind Pod --bound-object-name "$pod" >other-audience.token
    kubectl create token default --bound-object-kind Pod --bound-object-name payment-0 --audience insitu >other-account.token
    local flag=--service-account-token-file
    expect_refusal "need --service-account-token-file" node-3 "$CONTROL_ADDRESS"
    expect_refusal 'cannot join as "node-2"' node-2 "$(get_node_address 2)" $flag node-1.token
    expect_refusal "is not an address of Node" node-1 "$CONTROL_ADDRESS" $flag node-1.token
    expect_refusal "a member with another key" node-1 "$(get_node_address 1)" $flag node-1.token
    expect_refusal "refuses the service account token" node-1 "$(get_node_address 1)" $flag other-audience.token
    expect_refusal "service account default/default" node-2 "$(get_node_address 2)" $flag other-account.token
    wait_for_statuses complete "node-1 complete, node-2 complete"
}

test_deleted_pod() {
    kubectl delete pod payment-0
    wait_for_query '.status == "complete" and .count.total == 0
        and any(.coverage.nodes[].gaps[]; .reason == "deleted" and (.path | contains("default_payment-0_")))' search retrying
}

test_upgrade() {
    printf '\n[[pool.kubernetes.source]]\npaths = ["/var/log/added.log"]\n' >>inventory.toml
    echo "$(date -u +%FT%TZ) INFO from an added source" | run_on_node 2 tee /var/log/added.log >/dev/null
    run_install_commands
    wait_until "the registrars' new Secret" run_on_node 1 grep --quiet --recursive --text added.log /var/lib/volumes
    kubectl -n insitu rollout restart daemonset insitu-agent
    kubectl -n insitu rollout status daemonset insitu-agent
    check_query '.status == "complete" and .count.total == 1' search '"added source"'
}

# Prints the IDs of the events that match the filter $1.
list_event_ids() {
    kubectl -n insitu exec deploy/insitu-serve -- insitu search "$1" --limit all --output ndjson | jq --raw-output '.id // empty'
}

test_kept_logs() {
    helm upgrade insitu packaging/kubernetes/chart --namespace insitu --reuse-values --wait \
        --set keepPodLogs.enabled=true,keepPodLogs.minFreePercent=1 >/dev/null
    kubectl -n insitu rollout status daemonset insitu-agent >/dev/null
    # Each batch fills a file, so the kubelet ends with a compressed rotation, a plain one and the live file.
    # shellcheck disable=SC2016 # The pod's shell expands it.
    start_pod batch-0 app=batch 'for batch in 1 2; do seq 5000 | sed "s/^/batch $batch line /"; sleep 8; done; echo last line'
    wait_until "a compressed rotation" run_on_node 2 sh -c 'ls /var/log/pods/default_batch-0_*/*/*.gz'
    wait_for_query '.status == "complete" and .count.total == 10001' search pod:batch-0 --limit 1
    list_event_ids pod:batch-0 >ids-before
    (($(sort --unique ids-before | wc --lines) == 10001)) || fail "expected 10001 distinct event IDs"
    kubectl delete pod batch-0
    wait_until "the kubelet's deletion" run_on_node 2 sh -c '! ls /var/log/pods/default_batch-0_*/*/*'
    wait_for_query '.status == "complete" and .count.total == 10001
        and all(.coverage.nodes[].gaps[]; .reason != "deleted" or (.path | contains("batch-0") | not))' search pod_labels.app:batch --limit 1
    list_event_ids pod:batch-0 | cmp - ids-before
}

test_service_with_tls() {
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=insitu.insitu.svc -keyout serve.key -out serve.crt 2>/dev/null
    kubectl -n insitu create secret tls serve-tls --cert serve.crt --key serve.key
    printf '[[query]]\nname = "errors"\nsearch = "level:error"\n' >rules.toml
    helm upgrade insitu packaging/kubernetes/chart --namespace insitu --reuse-values --wait \
        --set serve.tlsSecret=serve-tls --set-file serve.rules=rules.toml >/dev/null
    # No kube-proxy runs, so the request goes to the Service's endpoint.
    local address token
    address=$(kubectl -n insitu get endpointslices -l kubernetes.io/service-name=insitu -o json |
        jq --raw-output '.items[].endpoints[] | select(.conditions.ready).addresses[0]')
    token=$(kubectl -n insitu get secret insitu-serve -o jsonpath='{.data.token}' | base64 -d)
    curl --fail --silent --show-error --cacert serve.crt --resolve "insitu.insitu.svc:7480:$address" \
        --header "Authorization: Bearer $token" https://insitu.insitu.svc:7480/api/services | grep --quiet gateway
}

# They return with their volumes, and with new addresses.
test_restarted_registrars() {
    kubectl -n insitu delete pods -l app.kubernetes.io/component=registrar
    wait_for_statuses complete "node-1 complete, node-2 complete"
}

test_silent_node() {
    stop_node 2
    wait_until "NotReady" kubectl wait --for condition=Ready=Unknown --timeout 1s node/node-2
    check_query ".status == \"partial\" and ($STATUSES) == \"node-1 complete, node-2 missing\"" search '*' --timeout 3s
    start_node 2
    wait_for_statuses complete "node-1 complete, node-2 complete"
}

test_deleted_node() {
    stop_node 2
    kubectl delete node node-2
    wait_for_statuses complete "node-1 complete, node-2 terminated"
    rm -rf "$CLUSTER_DIRECTORY/node-2"
    start_node 2
    wait_for_statuses complete "node-1 complete, node-2 complete"
}

test_node_without_agent() {
    kubectl create -f - <<<'{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "node-3", "labels": {"kubernetes.io/os": "linux"}}}'
    wait_for_statuses partial "node-1 complete, node-2 complete, node-3 missing"
    kubectl delete node node-3
    wait_for_statuses complete "node-1 complete, node-2 complete, node-3 terminated"
}

if [[ ${1:-} != --in-cluster ]]; then
    (($# == 2)) || fail "usage: $0 BINARY DIRECTORY"
    exec "$TEST_DIRECTORY/cluster.sh" "$2" "$(realpath "$0")" --in-cluster "$(realpath "$1")"
fi
mkdir "$CLUSTER_DIRECTORY/operator"
cd "$CLUSTER_DIRECTORY/operator"
install -D "$2" dist/insitu-test-linux-static
install -D "$2" bin/insitu
PATH=$PWD/bin:$PATH
prepare_nodes >/dev/null
for name in installation request_across_sources pod_labels web_ui refused_tokens deleted_pod upgrade kept_logs service_with_tls \
    restarted_registrars silent_node deleted_node node_without_agent; do
    echo "== $name (at $SECONDS s)"
    "test_$name"
done
echo "passed in $SECONDS s"
