# Scrapes the first validators of `tallyhall dev`. Put your own in their place.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tallyhall # The alerts and the dashboard rely on this name.
    static_configs:
      - targets: ["127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"]
