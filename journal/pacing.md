# Pacing
