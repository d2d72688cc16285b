def test_the_main_job_runs_through_another_sites_endpoint(fleet):
    tenant = fleet.tenant.at("site-001")
    server_id = tenant.boot(cores=2, site="site-003")
    assert [server["id"] for server in tenant.list().json["servers"]] == [server_id]

    tenant.resize(server_id, cores=4).expect(202)
    tenant.wait_for(server_id, "VERIFY_RESIZE")
    tenant.act(server_id, "confirmResize").expect(204)
    assert tenant.wait_for(server_id, "ACTIVE").server["flavor"]["vcpus"] == 4

    tenant.destroy(server_id).expect(204)
    tenant.wait_for(server_id, "DELETED")


def test_a_server_outlives_a_power_cut_of_the_whole_fleet(make_fleet):
    fleet = make_fleet(sites=4, regions=2)
    server_id = fleet.tenant.boot(site="site-004")
    for process in fleet.world.processes.values():
        process.power_off()
    for process in fleet.world.processes.values():
        process.start()
    fleet.wait_until_serving()
    assert fleet.tenant.wait_for(server_id, "ACTIVE").server["id"] == server_id


def test_a_cut_site_deletes_its_own_server_after_losing_its_leader(fleet):
    tenant = fleet.tenant.at("site-002")
    server_id = tenant.boot(cores=2, site="site-002")
    fleet.cut("site-002")
    fleet.leader("site-002").power_off()
    assert tenant.destroy(server_id).status == 204
