# One node on its own machine. It has not been run on a container engine.
#   ROLE=coordinator NODE_DIRECTORY=/srv/coordinator-1 PORT=443 docker compose up --detach
# NODE_DIRECTORY is the node's directory from `sparsemerge cluster init`, owned by user 65532. Give the node listen = ":7400".
services:
  node:
    build:
      context: ../..
      dockerfile: deploy/container/Dockerfile
    command: ["${ROLE:?coordinator or aggregator}", --directory, /node, --log-format, json]
    # A new container has no restart marker, so a coordinator recovers as after a reboot.
    environment:
      RUNTIME_DIRECTORY: /tmp/runtime
    ports: ["${PORT:-7400}:7400"]
    volumes: ["${NODE_DIRECTORY:?the node's directory}:/node"]
    tmpfs: ["/tmp:mode=1777"]
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536
    restart: unless-stopped
