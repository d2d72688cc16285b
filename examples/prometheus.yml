# Scrapes every node of a fleet through one site's API. Change the address and the two files.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: skerry
    scrape_interval: 30s
    scheme: https
    tls_config: &tls {ca_file: api-authority.crt}
    basic_auth: &credential {username: prometheus, password_file: skerry-password}
    http_sd_configs:
      - url: https://oslo.example.net:8774/fleet/v1/scrape-targets
        tls_config: *tls
        basic_auth: *credential
