# Under targets, list the `metrics` address from each validator's settings.json. See docs/MONITORING.md.
# A practice network (tallyhall dev) lists its addresses in dev.json.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tallyhall # The alerts and the dashboard rely on this name.
    static_configs:
      - targets: ["127.0.0.1:9400"]
