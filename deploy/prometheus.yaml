# Put your validators' `metrics` addresses in place of these. A dev cluster lists its own in dev.json.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tallyhall # The alerts and the dashboard rely on this name.
    static_configs:
      - targets: ["127.0.0.1:9400"]
