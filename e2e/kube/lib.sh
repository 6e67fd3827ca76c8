# shellcheck shell=bash
# What e2e/kube/run sets up and asks with. Pods are in the namespace $NS.
NS=vision

step() { echo "--- ${SECONDS}s: $*"; }
fail() {
	echo "FAIL: $*"
	set +e
	kubectl get pods -A --field-selector status.phase!=Succeeded
	no_views
	timeout 10 farsnap pins
	kubectl get events -A --field-selector type=Warning | tail -n 20
	kubectl -n farsnap logs -l app --tail 5
	exit 1
} >&2
same() { [ "$1" = "$2" ] || fail "got '$1' and not '$2', at line $(caller)"; }
await() {
	local end=$((SECONDS + 300))
	until "$@" >/dev/null 2>&1; do
		[ $SECONDS -lt $end ] || fail "waited in vain for: $*"
		sleep 0.3
	done
}
k() { kubectl -n "$NS" "$@"; }

# version TEXT: publishes a tree whose files named v hold the text.
version() {
	mkdir -p copies/.new/{vision/{a,b,private},vision2}
	for d in vision vision/{a,b,private} vision2; do echo "$1" >"copies/.new/$d/v"; done
	head -c 20M /dev/urandom | split -b 40K - copies/.new/vision/a/part-
	ln -s ../vision2 copies/.new/vision/link
	chown -R 1000 copies/.new/vision/private
	chmod 700 copies/.new/vision/private
	install -o 1000 -g 1000 -m 6755 /dev/null copies/.new/vision/setuid
	farsnap publish copies/.new >/dev/null
	mv copies/.new "copies/$1"
}
advance() { version "$1" && farsnap --config lab/source.toml snapshot --wait >/dev/null; }

# deploy MANIFESTS: installs them as they are, but with ./etc for the node's /etc/farsnap.
deploy() {
	cp -r lab/certs etc
	sed -E "s|= (.)[^ ]*certs/|= \1|" "$FARSNAP_CONFIG" >etc/farsnap.toml
	kubectl label node node farsnap/agent=true
	kubectl kustomize "$1" | sed "s| path: /etc/farsnap| path: $PWD/etc|" | kubectl apply -f -
	await registered
} >/dev/null
registered() { [ "$(kubectl get csinode node -o 'jsonpath={.spec.drivers[*].name}')" = farsnap ]; }
sweepers() { kubectl -n farsnap scale deployment/sweeper --replicas "$1" >/dev/null && await has_sweepers "$1"; }
has_sweepers() { [ "$(kubectl -n farsnap get pods -l app=farsnap-sweeper --field-selector status.phase=Running -o name | wc -l)" = "$1" ]; }
# The kubelet would take a minute. A change to the pod has it copy the ConfigMap at once, but only if it has heard of that.
policy_arrived() {
	kubectl -n farsnap annotate --overwrite pods -l app=farsnap-driver "refresh=$RANDOM"
	ls /var/lib/kubelet/pods/*/volumes/kubernetes.io~configmap/subtrees/vision
}

# spec ATTRIBUTES SCRIPT: a pod's, as the restricted Pod Security Standard allows it. Its user is $AS.
spec() {
	jq -cn --argjson attributes "{$1}" --arg script "$2" --argjson user "${AS:-1001}" '{
		restartPolicy: "Never", dnsPolicy: "Default", terminationGracePeriodSeconds: 600,
		securityContext: {runAsUser: $user, runAsNonRoot: true, seccompProfile: {type: "RuntimeDefault"}},
		volumes: [{name: "data", csi: {driver: "farsnap", readOnly: true, volumeAttributes: $attributes}}],
		containers: [{name: "c", image: "localhost/busybox:lab", command: ["sh", "-c", $script],
			securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: ["ALL"]}},
			volumeMounts: [{name: "data", mountPath: "/data"}]}]}'
}
# pod NAME ATTRIBUTES SCRIPT [JQ], and job likewise. The filter edits its spec.
pod() { spec "$2" "$3" | jq "{apiVersion: \"v1\", kind: \"Pod\", metadata: {name: \"$1\"}, spec: (${4:-.})}" | k create -f - >/dev/null; }
job() { spec "$2" "$3" | jq "{apiVersion: \"batch/v1\", kind: \"Job\", metadata: {name: \"$1\"}, spec: ({template: {spec: .}} | ${4:-.})}" | k create -f - >/dev/null; }

# A pod with this script runs until `finish POD STATUS`.
# shellcheck disable=SC2016,SC2034 # The pod expands it.
IDLE='until [ -s /dev/shm/end ]; do sleep 0.2; done; sleep 1; exit `cat /dev/shm/end`'
finish() { k exec "$1" -- sh -c "echo $2 >/dev/shm/end" || :; } # The pod's end can cut the call short.

pods_of() { k get pods -l "job-name=$1" --field-selector "status.phase=$2" -o name | grep .; }
running() { await pods_of "$1" Running && pods_of "$1" Running; }
output() { await k wait --timeout 0 --for 'jsonpath={.status.phase}=Succeeded' "pod/$1" && k logs "$1" | xargs; }
completed() { await k wait --timeout 0 --for condition=Complete "job/$1"; }
logged() { k logs "$1" | grep -F -- "$2"; }
restarts() { k get pod "$1" -o 'jsonpath={..restartCount}'; }
# restart_tried POD: it took place, or failed for want of a view.
restart_tried() { [ "$(restarts "$1")" -gt 0 ] || restart_failed "$1"; }
restart_failed() { k get events --field-selector "involvedObject.name=$1,reason=Failed" | grep 'not connected'; }
disconnected() { restart_failed "$1" || logged "$1" 'not connected'; }
told() { k get events --field-selector "involvedObject.name=$1,reason=FailedMount" | grep -F -- "$2"; }
# refused POD MESSAGE
refused() {
	await told "$@"
	same "$(k get pod "$1" -o 'jsonpath={.status.phase}')" Pending
	k delete pod "$1" --wait=false >/dev/null
}

uid() { k get job "$1" -o 'jsonpath={.metadata.uid}'; }
# pins COUNT END [EXCEPT]: so many pins' names end so.
pins() {
	[ "$(farsnap pins --json | jq --arg suffix "$2" --arg except "${3:-/}" '[.. | .name? | strings | select(endswith($suffix) and . != $except)] | length')" = "$1" ]
}
no_views() { ! findmnt -rn -t fuse.farsnap,fuse.farsnap-ended; } # As a tree, it succeeds with no match too.
