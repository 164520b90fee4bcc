"""2207. A pool's source gets a group while a member is stopped, and the pool is removed before that member starts.

It runs with the earlier settings, so a limited user reads the log. The control keeps the pool.
"""

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, write_log


def reproduce(fleet):
    pool = f'[pool.web]\nephemeral = true\n[[pool.web.source]]\npaths = ["{fleet.get_log_path("web-1")}"]\n'
    fleet.deploy(REGISTRARS, REGISTRARS, pool)
    fleet.add_user("bob", "--groups", "default")
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["card number"])
    fleet.start_pool_agents("web-1")
    fleet.stop_agents("web-1")
    for pools in [pool + 'group = "payments"\n', *([] if IS_CONTROL else ["[pool.other]\n", "[pool.third]\n"])]:
        fleet.initialize(REGISTRARS, REGISTRARS, pools)
        fleet.run_operator_command("node", "publish", check=False)
    fleet.start_pool_agents("web-1")
    result = fleet.search(user="bob")
    assert fleet.search().count_lines("card number") == 1
    line_count = result.count_lines("card number")
    return line_count == 0, f"bob reads {line_count} lines of the group: {result.describe()}"


run_reproduction(reproduce)
