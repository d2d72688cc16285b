// One server's life through gophercloud, whose decoders accept only Nova's own time formats.
//
// Usage: main IMAGE FLAVOR LARGER_FLAVOR, with the credentials in OS_* variables.
// It prints what it read at each step, one JSON object a line.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/gophercloud/gophercloud"
	"github.com/gophercloud/gophercloud/openstack"
	"github.com/gophercloud/gophercloud/openstack/compute/v2/extensions/instanceactions"
	"github.com/gophercloud/gophercloud/openstack/compute/v2/extensions/serverusage"
	"github.com/gophercloud/gophercloud/openstack/compute/v2/servers"
)

const waitSeconds = 30

type server struct {
	servers.Server
	serverusage.UsageExt
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func report(step string, s server) {
	check(json.NewEncoder(os.Stdout).Encode(map[string]any{
		"step": step, "id": s.ID, "name": s.Name, "status": s.Status, "flavor": s.Flavor["id"],
		"metadata": s.Metadata, "created": s.Created.Unix(), "launched": s.LaunchedAt.Unix(),
	}))
}

func main() {
	image, flavor, larger := os.Args[1], os.Args[2], os.Args[3]
	provider := must(openstack.AuthenticatedClient(must(openstack.AuthOptionsFromEnv())))
	compute := must(openstack.NewComputeV2(provider, gophercloud.EndpointOpts{}))

	id := must(servers.Create(compute, servers.CreateOpts{
		Name: "gopher", ImageRef: image, FlavorRef: flavor, Metadata: map[string]string{"role": "till"},
	}).Extract()).ID
	read := func(step, status string) {
		check(servers.WaitForStatus(compute, id, status, waitSeconds))
		var shown server
		check(servers.Get(compute, id).ExtractInto(&shown))
		report(step, shown)
	}
	read("created", "ACTIVE")

	check(servers.Resize(compute, id, servers.ResizeOpts{FlavorRef: larger}).ExtractErr())
	read("resized", "VERIFY_RESIZE")
	check(servers.ConfirmResize(compute, id).ExtractErr())
	read("confirmed", "ACTIVE")

	var listed []server
	pages := must(servers.List(compute, servers.ListOpts{Name: "^gopher$"}).AllPages())
	check(servers.ExtractServersInto(pages, &listed))
	for _, row := range listed {
		report("listed", row)
	}
	history := must(instanceactions.List(compute, id, nil).AllPages())
	if actions := must(instanceactions.ExtractInstanceActions(history)); len(actions) != 3 {
		log.Panicf("expected a create, a resize and a confirmation, not %v", actions)
	}

	check(servers.Delete(compute, id).ExtractErr())
	check(gophercloud.WaitFor(waitSeconds, func() (bool, error) {
		err := servers.Get(compute, id).Err
		if _, isGone := err.(gophercloud.ErrDefault404); isGone {
			return true, nil
		}
		return false, err
	}))
}
