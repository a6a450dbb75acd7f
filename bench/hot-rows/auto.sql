UPDATE br SET b = b + 1 WHERE id = 1;
