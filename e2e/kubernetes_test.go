package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

type podProbe struct {
	HTTPGet struct{ Scheme, Path string } `yaml:"httpGet"`
}

type volumeMount struct {
	Name     string
	Path     string `yaml:"mountPath"`
	ReadOnly bool   `yaml:"readOnly"`
}

// podSpec has the parts of a pod that decide how its process runs.
type podSpec struct {
	Containers []struct {
		Args           []string
		LivenessProbe  podProbe      `yaml:"livenessProbe"`
		ReadinessProbe podProbe      `yaml:"readinessProbe"`
		VolumeMounts   []volumeMount `yaml:"volumeMounts"`
	}
	Volumes []struct {
		Name      string
		EmptyDir  *struct{} `yaml:"emptyDir"`
		Projected struct {
			DefaultMode fs.FileMode `yaml:"defaultMode"`
			Sources     []struct {
				Secret struct {
					Name  string
					Items []struct{ Key, Path string }
				}
			}
		}
	}
}

// manifestSpec has the fields of a StatefulSet and of a Service.
type manifestSpec struct {
	Replicas                 int
	Template                 struct{ Spec podSpec }
	PublishNotReadyAddresses bool `yaml:"publishNotReadyAddresses"`
}

func readManifestSpec(t *testing.T, kind, name string) manifestSpec {
	t.Helper()
	decoder := yaml.NewDecoder(strings.NewReader(readFile(t, clustertest.GetModuleRoot(t), "deploy/kubernetes/nodes.yaml")))
	for {
		var object struct {
			Kind     string
			Metadata struct{ Name string }
			Spec     manifestSpec
		}
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			t.Fatalf("nodes.yaml has no %s named %s", kind, name)
		}
		if testkit.RequireNoError(t, err); object.Kind == kind && object.Metadata.Name == name {
			return object.Spec
		}
	}
}

func readStatefulSet(t *testing.T) (pod podSpec, replicaCount int) {
	t.Helper()
	spec := readManifestSpec(t, "StatefulSet", "tidemark")
	return spec.Template.Spec, spec.Replicas
}

// mountCertificates issues the secrets' certificates, and projects them as the kubelet does: as symbolic links into a hidden directory.
func mountCertificates(cli program, pod podSpec) (directory string) {
	t := cli.t
	t.Helper()
	cli.requireSuccess("certs", "create-ca", "--certs-dir", "ca")
	cli.requireSuccess("certs", "create-node", "127.0.0.1", "--certs-dir", "ca")
	cli.requireSuccess("certs", "create-client", "operator", "--role", "admin", "--certs-dir", "ca")
	cli.requireSuccess("certs", "create-token", "dashboard", "--role", "reader", "--certs-dir", "ca")
	secretFiles := map[string]string{
		"tidemark-node/ca.crt": "ca.crt", "tidemark-node/tls.crt": "node.crt", "tidemark-node/tls.key": "node.key",
		"tidemark-operator/tls.crt": "client.operator.crt", "tidemark-operator/tls.key": "client.operator.key", "tidemark-tokens/tokens": "tokens",
	}
	directory, volume := t.TempDir(), pod.Volumes[0].Projected
	testkit.RequireNoError(t, os.Mkdir(filepath.Join(directory, "..data"), 0o750))
	for _, source := range volume.Sources {
		for _, item := range source.Secret.Items {
			content, target := readFile(t, cli.directory, "ca", secretFiles[source.Secret.Name+"/"+item.Key]), filepath.Join("..data", item.Path)
			testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, target), []byte(content), volume.DefaultMode))
			testkit.RequireNoError(t, os.Symlink(target, filepath.Join(directory, item.Path)))
		}
	}
	return directory
}

// waitForProbe verifies no certificate, like the kubelet.
func waitForProbe(t *testing.T, probe podProbe, address string, expectedStatus int) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, probe.HTTPGet.Scheme+"://"+address+probe.HTTPGet.Path, http.NoBody)
	testkit.RequireNoError(t, err)
	clustertest.WaitUntil(t, func() error {
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != expectedStatus {
			return fmt.Errorf("%s has status %d, expected %d", request.URL, response.StatusCode, expectedStatus)
		}
		return nil
	})
}

// The root file system is read-only, and import copies its standard input to /tmp.
func TestPodHasAWritableTemporaryDirectory(t *testing.T) {
	t.Parallel()
	pod, _ := readStatefulSet(t)
	for _, volume := range pod.Volumes {
		if volume.EmptyDir != nil && slices.Contains(pod.Containers[0].VolumeMounts, volumeMount{Name: volume.Name, Path: "/tmp"}) {
			return
		}
	}
	t.Errorf("the mounts are %+v, expected a writable emptyDir at /tmp", pod.Containers[0].VolumeMounts)
}

// Only the addresses and the mount paths in the container's arguments are replaced.
func TestStatefulSetFormsAClusterAndRestarts(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	ports, cli := clustertest.Start(t, localcluster.Config{NodeCount: 1}), newProgram(t, clustertest.BuildBinary(t))
	pod, replicaCount := readStatefulSet(t)
	container, certsDirectory := pod.Containers[0], mountCertificates(cli, pod)
	getAddress := func(index int) string { return getSpareAddress(t, ports, 10+index) }
	getHTTPAddress := func(index int) string { return getSpareAddress(t, ports, 110+index) }
	cli = cli.withVariables("TIDEMARK_CLUSTER_ID="+strings.TrimSpace(cli.requireSuccess("cluster-id")), "TIDEMARK_REGION=us-east",
		"TIDEMARK_ZONE=", "TIDEMARK_CERTS_DIR="+certsDirectory, "TIDEMARK_HOST="+getAddress(0))
	startPod := func(index int) *backgroundProcess {
		name := fmt.Sprint("tidemark-", index)
		replacements := []string{"0.0.0.0:7400", getAddress(index), "0.0.0.0:7500", getHTTPAddress(index), "/var/lib/tidemark", name, "/etc/tidemark/certs", certsDirectory}
		for peer := range replicaCount {
			replacements = append(replacements, fmt.Sprintf("tidemark-%d.nodes.tidemark.svc.cluster.local:7400", peer), getAddress(peer))
		}
		arguments := strings.ReplaceAll(strings.Join(container.Args, "\n"), "$(POD_NAME)", name)
		return cli.startCommand(strings.Split(strings.NewReplacer(replacements...).Replace(arguments), "\n")...)
	}
	processes := make([]*backgroundProcess, replicaCount)
	for index := range processes {
		processes[index] = startPod(index)
		waitForProbe(t, container.LivenessProbe, getHTTPAddress(index), http.StatusOK)
		waitForProbe(t, container.ReadinessProbe, getHTTPAddress(index), http.StatusServiceUnavailable)
	}
	cli.requireSuccess("init", "--nodes", fmt.Sprint(replicaCount))
	cli.requireSuccess("put", "shipment/1", "booked")
	for index, process := range processes {
		if exitCode := process.stopProcess(syscall.SIGTERM); exitCode != 0 {
			t.Fatalf("pod %d has exit code %d, expected 0", index, exitCode)
		}
		startPod(index)
		waitForProbe(t, container.ReadinessProbe, getHTTPAddress(index), http.StatusOK)
	}
	requireContains(t, cli.requireSuccess("get", "shipment/1"), "booked")
}

// The endpoints of a service are the pods that pass their readiness probe, or all pods with publishNotReadyAddresses.
func TestKnownIssueClientServiceHasNoEndpointWithoutAMajority(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	pod, replicaCount := readStatefulSet(t)
	probePath, service := pod.Containers[0].ReadinessProbe.HTTPGet.Path, readManifestSpec(t, "Service", "kv")
	processes := clustertest.Start(t, localcluster.Config{NodeCount: replicaCount}).ListProcesses()
	checkSurvivor := func(path string) error {
		_, err := processes[0].CallHTTP(t.Context(), http.MethodGet, path, nil)
		return err
	}
	clustertest.WaitUntil(t, func() error {
		return errors.Join(checkSurvivor(probePath), checkSurvivor("/v1/get?key=shipment/1&staleness=3s"))
	})
	for _, process := range processes[1:] {
		testkit.RequireNoError(t, process.Kill())
	}
	var violation error
	for deadline := time.Now().Add(clustertest.Timeout); violation == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if err := checkSurvivor(probePath); err != nil && !service.PublishNotReadyAddresses {
			violation = fmt.Errorf("the only running pod serves bounded reads, and is no endpoint of the service: %w", err)
		}
	}
	clustertest.WaitUntil(t, func() error { return checkSurvivor(boundedGetPath) })
	testkit.RequireKnownIssue(t, violation)
}
