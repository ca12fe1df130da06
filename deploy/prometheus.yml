# Copy the cluster directory's monitor/ to /etc/prometheus/sparsemerge/, and list every node.
scrape_configs:
  - job_name: sparsemerge
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/sparsemerge/authority.pem
      cert_file: /etc/prometheus/sparsemerge/identity.pem
      key_file: /etc/prometheus/sparsemerge/identity.pem
    static_configs:
      - targets:
          - c1.consortium.example:7400
          - c2.consortium.example:7400
          - c3.consortium.example:7400
          - c4.consortium.example:7400
          - c5.consortium.example:7400
          - 192.0.2.21:7401
          - 192.0.2.22:7401
