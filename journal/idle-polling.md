# Idle polling
