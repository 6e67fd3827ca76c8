# Runners
