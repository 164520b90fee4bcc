# Installs, upgrades or rolls back the agent, and copies each host's files from the directory that `insitu init` wrote.
# A host's name in Ansible's inventory must be its node's name. Run it again after `insitu node renew`.
#
#   ansible-playbook -i hosts packaging/ansible/playbook.yml \
#       -e insitu_package=$PWD/dist/insitu_0.4.0_amd64.deb -e insitu_dir=$PWD/cluster
- name: Deploy the insitu agent
  hosts: all
  become: true
  # A restarting node is named as missing, so restart few at a time.
  serial: [1, 5%]
  max_fail_percentage: 0
  vars:
    insitu_node_dir: "{{ insitu_dir }}/nodes/{{ inventory_hostname }}"
    insitu_config_text: "{{ lookup('ansible.builtin.file', insitu_node_dir ~ '/agent.toml') }}"
    # Captures state_directory and index.directory, as `insitu init` writes them.
    insitu_directory_pattern: '(?m)^(?:state_|\[index\]\n(?:\w.*\n)*)directory = .(.*).$'
    insitu_directories: "{{ insitu_config_text | regex_findall(insitu_directory_pattern) }}"

  tasks:
    - name: Copy the package
      ansible.builtin.copy:
        src: "{{ insitu_package }}"
        dest: /var/cache/insitu.deb
        mode: "0644"

    - name: Install the package
      ansible.builtin.apt:
        deb: /var/cache/insitu.deb
        allow_downgrade: true

    - name: Copy the files that the agent reloads by itself
      ansible.builtin.copy:
        src: "{{ insitu_node_dir }}/{{ item }}"
        dest: /etc/insitu/{{ item }}
        owner: insitu
        group: insitu
        mode: "0600"
      loop: [credential.pem, inventory.signed]
      diff: false

    - name: Copy the config
      ansible.builtin.copy:
        src: "{{ insitu_node_dir }}/agent.toml"
        dest: /etc/insitu/agent.toml
        mode: "0644"
      register: insitu_config

    # The unit's ProtectSystem=strict leaves only the default state directory writable.
    - name: Let the agent write to its configured directories
      ansible.builtin.file:
        path: /etc/systemd/system/insitu-agent.service.d
        state: directory
        mode: "0755"

    - name: List those directories in a drop-in
      ansible.builtin.copy:
        content: |
          [Service]
          {% for directory in insitu_directories %}
          ReadWritePaths="-{{ ['/etc/insitu', directory] | path_join | replace('%', '%%') }}"
          {% endfor %}
        dest: /etc/systemd/system/insitu-agent.service.d/directories.conf
        mode: "0644"

    # An earlier run may have ended between the copy and the restart.
    - name: Compare the config with that of the last restart
      ansible.builtin.copy: &insitu_applied_config
        src: "{{ insitu_node_dir }}/agent.toml"
        dest: /etc/insitu/agent.toml.applied
        mode: "0644"
      check_mode: true
      register: insitu_pending_config

    # Ansible takes a unit that systemd keeps restarting for a started one.
    - name: Check whether the agent is ready
      ansible.builtin.command: systemctl is-active insitu-agent
      register: insitu_unit_state
      check_mode: false
      changed_when: false
      failed_when: false

    # systemd returns once the agent is ready, at whichever port its config has.
    - name: Restart the agent if it is not ready, or if its config changed
      ansible.builtin.systemd:
        name: insitu-agent
        daemon_reload: true
        enabled: true
        state: "{{ 'started' if insitu_is_current else 'restarted' }}"
      vars:
        insitu_is_current: >-
          {{ insitu_unit_state.rc == 0 and insitu_config is not changed and insitu_pending_config is not changed }}

    - name: Record the config that the agent runs with
      ansible.builtin.copy: *insitu_applied_config
