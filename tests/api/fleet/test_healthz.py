def test_every_node_of_a_sound_site_is_healthy_without_a_token(fleet):
    for node in fleet.nodes("site-001"):
        reply = fleet.anonymous.at(node).get("/healthz").expect(200)
        leads = node is fleet.leader("site-001")
        assert reply.json == {"node": node.name, "status": "ok", "cause": None, "leader": leads}


def test_a_cut_site_stays_healthy_as_it_serves_its_own_clients(fleet):
    fleet.cut("site-002")
    fleet.world.run_for(30)
    fleet.anonymous.at("site-002").get("/healthz").expect(200)


def test_a_leader_that_has_just_lost_its_majority_is_not_healthy(fleet):
    leader = fleet.leader("site-001")
    for follower in fleet.followers("site-001"):
        follower.pause()
    assert "site-001" in fleet.anonymous.at(leader).get("/healthz").expect(503).json["cause"]


def test_a_full_disk_is_named_until_there_is_room(fleet):
    node = fleet.leader("site-001")
    node.drive.full = True
    fleet.tenant.launch(site="site-001")
    assert "disk" in fleet.anonymous.at(node).get("/healthz").expect(503).json["cause"]
    node.drive.full = False
    fleet.world.run_for(15)
    fleet.anonymous.at(node).get("/healthz").expect(200)


def test_a_site_that_waits_for_the_operator_names_the_command(fleet):
    nodes = fleet.nodes("site-001")
    for machine in (*nodes, fleet.agent("site-001")):
        machine.power_off()
    for node in nodes[:2]:
        node.start()
    fleet.world.run_for(10)
    assert "vouch" in fleet.anonymous.at(nodes[0]).get("/healthz").expect(503).json["cause"]


def test_a_slow_node_is_not_healthy_unless_its_whole_site_is_as_slow(fleet):
    slow, *others = fleet.nodes("site-001")
    client, ends = fleet.anonymous.at(slow), [slow.stutter(0.33, 0.04)]
    fleet.world.run_for(8)
    assert "short of CPU" in client.get("/healthz").expect(503).json["cause"]
    ends += [node.stutter(0.33, 0.04) for node in others]
    fleet.world.run_for(8)
    client.get("/healthz").expect(200)
    for end in ends:
        end()
    fleet.world.run_for(2)
    client.get("/healthz").expect(200)


def test_one_long_pause_leaves_a_node_healthy_once_it_has_woken(fleet):
    (node := fleet.followers("site-001")[0]).pause()
    fleet.world.run_for(20)
    node.resume()
    fleet.world.run_for(2)
    fleet.anonymous.at(node).get("/healthz").expect(200)
