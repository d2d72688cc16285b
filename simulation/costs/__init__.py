"""What the main job costs, counted in the simulator, so that no machine's speed comes into it."""
