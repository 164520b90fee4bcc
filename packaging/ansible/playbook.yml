# Installs, upgrades or rolls back the agent, and copies each host's files from the directory that `insitu init` wrote.
# A host's name in Ansible's inventory must be its node's name. Run it again after `insitu node renew`.
#
#   ansible-playbook -i hosts packaging/ansible/playbook.yml \
#       -e insitu_package=$PWD/dist/insitu_0.3.0_amd64.deb -e insitu_dir=$PWD/cluster
- name: Deploy the insitu agent
  hosts: all
  become: true
  # A restarting node is named as missing, so restart few at a time.
  serial: [1, 5%]
  max_fail_percentage: 0
  vars:
    insitu_node_dir: "{{ insitu_dir }}/nodes/{{ inventory_hostname }}"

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

    # systemd returns once the agent is ready, at whichever port its config has.
    - name: Start the agent, or restart it if its config changed
      ansible.builtin.systemd:
        name: insitu-agent
        enabled: true
        state: "{{ 'restarted' if insitu_config is changed else 'started' }}"
